# The earlier issues

A reading of the journal and documents of 0.3.0 gave these 46 entries. Runs are single ones, on four cores of a busy machine. "Not rerun" means that the earlier finding stands.

| Entry | Issue | Verdict | Reason or evidence |
|--:|---|---|---|
| 1 | Mixed state after an accepted MongoDB write | [Fixed](bugs/mixed-reads-after-an-accepted-mongodb-write.md) | Its reproduction passes. |
| 2 | Bodies that 0.1.0 and 0.2.0 lost | [Fixed](bugs/lost-document-bodies-were-served.md) | They give an error. An old backup or rewrite keeps no trace of the loss. |
| 3 | Convoy after an outage | [Fixed](bugs/convoy-on-busy-keys-after-an-outage.md) | Not rerun at 80,000/s. |
| 4 | Outcomes within 30 s | Open | Not reproduced up to 20,000/s. Not rerun at 40,000/s, where it was seen. |
| 5 | Slow recovery after all nodes restart | Open | Not rerun: it needs nine machines. |
| 6 | Exclusive locks on hot keys saturate | Limit | A lock is held across a replicated commit, which bounds a key's rate. The excess gets RETRY. |
| 7 | The coordinator placement stays collapsed | Open | Not rerun. It is not the default. |
| 8 | An outside change drops a committed add | [Fixed](bugs/prepared-add-dropped-after-an-outside-change.md) | Its reproduction passes. A table's owner can still overwrite data. |
| 9 | Full disks | [Fixed](bugs/node-did-not-recover-from-a-full-disk.md) | |
| 10 | Foreign directories of 0.1.0 | [Partly fixed](bugs/upgrade-trusted-equal-catalogs.md) | The rest is a limit: they do not name their cluster. |
| 11 | Older directories with `replicas: 1` | [Partly fixed](bugs/only-replica-served-an-older-directory.md) | Open where no other node knows of the later commits. |
| 12 | Rival clusters from old images | [Partly fixed](bugs/removed-nodes-on-old-images-formed-a-rival.md) | Open while no member reaches them. |
| 13 | Two damaged disks, or a wrong vouch | Limit | No copy of the commit may remain. |
| 14 | The external database has the only copy | Limit | Twofold detects its loss, but keeps no second copy. |
| 15 | One dead and one rebooted replica | Limit | The rebooted disk could be an older copy, which nothing but the third replica can refute. |
| 16 | The deadlock detector collapses | Open | Not rerun: it needs 96 machines. |
| 17 | Goodput collapses under overload | Open | Not rerun: it needs 24 machines. |
| 18 | Large puts delay other transactions | Speed target | |
| 19 | A burst beside wide readers drains slowly | Speed target | `bench write-burst`: 3.2 s, against 1.3 s alone. |
| 20 | Small requests with unbounded cost | [Fixed](bugs/decoded-requests-and-replies-exhausted-the-heap.md) for memory | Removing an array's first element still takes linear time. 10,000 removals from 4 million elements committed. |
| 21 | Coordinator loss on slow machines | Speed target | The failed check-ins were not rerun. |
| 22 | Recovery and rate with real databases | Open | The recovery was not timed again. The rate is a speed target. |
| 23 | One MongoDB event stops a collection | Limit | After a foreign write, only an operator knows the right state. [Snapshots survive other drops](bugs/mongodb-snapshots-lost-to-unrelated-drops.md). |
| 24 | Bulk reads cause elections | No longer reproduces | `bench bulk-read` and `sparse-scan` at 1,000/s for 15 s had none. The audit of 10 million readings was not rerun. |
| 25 | Growth under load fails check-ins | Open | Not rerun: it needs 18 machines. |
| 26 | An emptied replica's catch-up | Speed target | The reported 213 s was never reproduced. |
| 27 | Snapshots under load | Open | Latency was not rerun. A node's stop still ends the snapshots that it holds. |
| 28 | Deadlock through an inherited intent | Open | It ends after 500 ms with LOCK_TIMEOUT instead of DEADLOCK. Both are RETRY. |
| 29 | Many scans block other writers | Limit | Lock memory is bounded. With 260 scanned ranges an unrelated put timed out, and with 250 it committed. |
| 30 | The Java client under overload | Speed target | |
| 31 | A damaged log halts the node | Limit | Its shards share that log. Their other replicas continue. |
| 32 | Unexplained single events | Open | Not rerun: none has a known trigger. |
| 33 | An id does not resolve by itself | Limit | A lookup must not abort a request that is still on its way. `resolve` does. |
| 34 | Wrong clocks expire ids early | Open | After a start with all clocks 400 s ahead, an id of 700 s was EXPIRED under a retention of 1,000 s. |
| 35 | A resend gets ID_CONFLICT | Open | Reproduced after a column's rename. The reply has the outcome. |
| 36 | A stopped import is partial | Limit | An import exceeds one transaction, and an export's stores stay locked. A row of totals is valid data. |
| 37 | Residue of 0.2.0 | Limit | That release did not store the information. |
| 38 | The dashboard misleads | [Fixed](bugs/dashboard-makes-untrue-statements.md) | |
| 39 | The client of 0.2.0 lacks `CHANGE_UNDONE` | Limit | A released client cannot be changed. |
| 40 | A wait is counted twice | [Fixed](bugs/wait-for-a-pending-change-counted-twice.md) | |
| 41 | A slow read says SNAPSHOT_LOST | Fixed | 0 of 400 queued reads, against 375 before. |
| 42 | A feed cursor expires within its retention | Open | It takes about 1,000 leader changes. Not rerun on real processes. |
| 43 | Attach cuts its list, and import ignores limits | Fixed | [The list](bugs/grpc-errors-were-cut-silently.md), [the limits](bugs/import-ignored-the-limits-of-external-stores.md). |
| 44 | A restore omits database definitions | Limit | A backup holds only what Twofold manages. |
| 45 | Security limits | Limit | [TLS to databases is fixed](bugs/databases-were-reached-without-verified-tls.md). The rest would be new features. |
| 46 | Release leftovers | Open | The README's figures now name their stores. The archive's links, the Java example on Java 17 and the help of `--loops` are not fixed or rechecked. |
