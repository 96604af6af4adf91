# What the Java client may decide by itself

## Half a transaction

`runInTransaction` committed whenever the body returned with the transaction open. An INVALID commit leaves it open, so a body that
ended in `transaction.commit(malformed)` was followed by an empty commit of its earlier steps.

| Option | Verdict |
|---|---|
| The coordinator ends the attempt on any INVALID step | Breaks the documented reuse of a step number, and misses requests that the client refuses before sending. |
| `commit` throws on INVALID | A body that catches the exception still gets the implicit commit. |
| The runner commits only if the *last* call succeeded | A body that logs a failed step and carries on commits the rest. |
| Any failure, once, disables the implicit commit | Chosen. The body can still commit explicitly. |

An exception in the body used to roll back, which logs ABORTED, so a transient failure made the redelivered event a no-op. Sending
nothing would leave the id open but hold the locks for the lease. Hence the request `abandon`, which ends the attempt as a deadlock would.

## Refusals that knew too little

The client and the forwarder each turned a refusal into UNKNOWN after a send without a reply. Five other paths also repeat or continue work, and forgot what came before.

| Path | Now |
|---|---|
| A gateway binds a call again, after an unanswered send or after an outcome that needs a newer catalog. The catalog fetch or the second run is refused. | The call remembers that it is in doubt, and `CallResponder` turns each refusal into UNKNOWN. |
| A step or commit finds no leader or no catalog. RETRY would say that its attempt has ended. | UNKNOWN |
| A change is in the metadata, and a later step such as its entry in the feed is refused. | UNKNOWN |
| The client loses the reply to a schema or cluster change. | UNKNOWN, unless the connection was never made |
| The client loses the reply to a `resolve`, a rollback or a change to the feed. | UNKNOWN, as for a commit |

Answering UNKNOWN to every one-shot request whose catalog fetch fails was rejected. A gateway knows nothing of the caller's earlier sends at any refusal, so the caller must track those anyway.

## One unavailable shard

Refused calls kept their share of `maxInFlight` through 10 s of resends. At 40,000/s they filled it in about two seconds.

- A fixed share of the limit for refused calls was rejected: a caller that stays under `maxInFlight` would lose resends in a short
  failover. They are evicted only when a new call needs the permit.
- Freeing permits is not enough. 65,536 calls at a backoff of at most 250 ms are over 260,000 resends a second. Calls with the same
  error now share a token bucket. One bucket for all would queue a healthy shard's rare retry behind them.

With two unreplicated row nodes and one of them isolated for 15 s, an eighth of the check-ins touch only the other. Of 20,000/s that is 2,500/s, and
2,270 to 2,880 committed in every second (one run on a loaded machine).

## Timeouts

The answer to a ping is an empty message, and the liveness check counted only bytes, so it never saw one. Fixing that was not enough to make a lock
timeout RETRY: the resend after the node's 5 s carried a fresh 5 s, and outlasted the client's 10 s by the backoff. Each send now carries the remaining time.
