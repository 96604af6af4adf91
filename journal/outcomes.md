# Answers that contradicted an outcome

R15 and R17 held for the common resend, but several rarer requests got a wrong or misleading answer. Each case below has a test in `OutcomeTest`,
`ExpiryTest` or `BatchLimitTest`.

## A resend that no longer fits the schemas

A gateway binds a request before any coordinator sees it. After a table was dropped, a resent commit was therefore INVALID, which says that nothing
changed. One-shot requests already asked for the outcome first, but that query had three gaps: it ignored ABORTED, it did not wait for a commit in progress, and it
covered four error codes, although a table that is created anew can cause any.

| Option | Why not, or why |
|---|---|
| Fingerprints that do not depend on the schemas | Every check-in would be encoded twice, and `1` and `1.0` are equal only in a float column. |
| Keep dropped schemas in the catalog | They would have to be kept as long as ids are, which can be forever. |
| **One request kind, `CHECK_ID`, that stands for the unbound request** | It takes the coordinator's usual path: expiry, outcome, then the running transaction. Only a failing request pays. |

A resent step that has already run ends its attempt. INVALID would tell the client that the step did not count, and a commit would then apply it.

## Columns added since the commit

Results are stored as the shards sent them and decoded with the current schema. Recording in the catalog when each column was added would have changed
three formats. Instead a read carries the table's column count, and its result repeats it. The reverse case turned up on the way: a node with an older
catalog showed too few columns. It now fetches the catalog.

## A read-only transaction with an id

The id was only echoed, so one id could be answered ABORTED and later COMMITTED. Logging an outcome would make every such read a replicated write and
break the promise that it logs nothing. It now sends `CHECK_ID` first, which costs a round trip and a quorum check. A read without an id costs the same as before.

## The first value of the expiry clock

The replicated clock is protected against jumps, so a wrong first value lasted. A year ahead, it refused every new id for a year. Years behind, it expired nothing.

| Option | Why not, or why |
|---|---|
| Expire nothing until the shard is as old as the retention period | A new cluster would run ids that the documentation says are refused. |
| The median of the nodes' clocks | It removes a minority of wrong clocks, also from the later drift. On one machine all clocks are wrong together. |
| Start the clock when an id's time agrees with it | Clients are a second source of time. A lone wrong leader would still refuse ids while it leads. |
| **Both** | Before the start, EXPIRED stays final because the watermark rises just past each refused id. |

What remains: if most clocks are wrong by less than half of `outcome_retention` at that moment, ids expire that much early or late until the error is worked off.

## The size of a batch's reply

10,000 transactions could return 32 MiB each. Dropping results past a limit would lose those of a committed write, because a resend repeats only 64 KiB.
Reserving each transaction's largest possible result would let two or three run at a time. So a write in a batch is refused before its decision if its
results could not be repeated, and any other result can be dropped and fetched again.
