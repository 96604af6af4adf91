# Scoped tokens and the audit log

A telemetry token could write invoices. Checking each operation's store is one loop over the request's bytes. The hard parts were the two paths that name no store.

**Handles** are a shard, a term and a counter. A token that guesses one could commit half of another caller's transaction.

| Option | Verdict |
|---|---|
| Sign the handle | Clients of 0.4.0 parse it, and the nodes share no secret that a token's holder lacks. |
| The coordinator compares the transaction's stores with the scope | A foreign step can still enter before the owner has touched another store. |
| `Begin` and each step carry an owner id (chosen) | 8 bytes on interactive requests, and nothing stored. |

**Outcomes** keep results and error messages, but not their stores.

| Option | Verdict |
|---|---|
| A space of ids for each token | Replacing a token would make each redelivery apply twice. |
| Store the token or the stores in each outcome | Outcomes are already nearly half of the stored bytes. |
| Withhold the values, except from a one-shot resend, whose fingerprint proves the same operations (chosen) | A scoped caller that loses the reply to an interactive commit loses its results too. |

Deadlock messages name the other transactions' keys, which the first version missed. The second trusted a reply's `duplicate` flag, but the handle of an aborted attempt gets its message without that flag, as an independent test showed. Steps now get no messages.

**The audit log** has two files, since with one a flood of refusals rotates the administrative calls away. The rate limit is for each token for the same reason.

**Alerts.** Prometheus 2.42 scraped nine local nodes on a 3 GiB volume. Nothing fired while they were healthy. A killed node and an archive directory replaced by a file fired
`TwofoldNodeDown`, `TwofoldReplicaLost` and `TwofoldArchiveBehind` within 110 s, and a filled volume `TwofoldDiskLow` and `TwofoldShardFull` within 80 s. The archive's alert then went back to pending, presumably because a new metadata leader counts the lag afresh.

**Replacing the authority** failed at first: gRPC's Java client keeps one trusted certificate for each subject, so the new authority needs another name.
