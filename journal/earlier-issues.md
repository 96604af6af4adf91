# The earlier issues

A review of release 0.3.0's journal, documents and issues listed these 46 entries. This is their state in 0.4.0.
Each rerun was one run of `457ce50e` on four cores of a busy machine, and some overlapped. The `bench` runs had nine nodes, 4 row and 4 document shards
and `--duration 15`, and passed their audits. "Fixed" rests on the linked file, unless a rerun is named.
Entries 4, 5, 7, 16, 17, 22 and 23 were rerun later, as their rows and linked files describe.

| Entry | Issue | Verdict | Reason or evidence |
|--:|---|---|---|
| 1 | Mixed state after an accepted MongoDB write | [Fixed](bugs/mixed-reads-after-an-accepted-mongodb-write.md) | The rerun of `known-1` passed. |
| 2 | Bodies that 0.1.0 and 0.2.0 lost | Limit | Bytes that no replica has cannot return. Others are [detected and repaired](bugs/lost-document-bodies-were-served.md), unless an earlier release rewrote them or backed them up. |
| 3 | Convoy on busy keys after an outage | [Fixed](bugs/convoy-on-busy-keys-after-an-outage.md) | Measured on four cores. The run at 80,000/s was not repeated. |
| 4 | No outcome within 30 s of an outage | Open | [A possible cause is fixed](bugs/timed-out-resolves-stay-buffered.md). [Not reproduced at 10,000/s](bugs/goodput-collapses-under-a-backlog.md#resolves): 226,000 waiting resolves ended within 11 s of the recovery. The original 40,000/s needs more cores, so no test shows a miss. |
| 5 | Slow recovery after all nodes restart | Open | [Reproduced with three nodes](bugs/goodput-collapses-under-a-backlog.md#commits) at 5,000/s: the backlog remained 70 s after the restart. The run on nine machines was not repeated. |
| 6 | Exclusive locks on hot keys saturate | Limit | A lock is held until its decision is logged. On four busy cores, 40 keys sustained 800/s; offered 3,000/s, they committed 295, 569 and 836/s, and on 0.3.0 594 and 884/s. See [the figures](contention.md#40-depots-on-four-busy-cores). |
| 7 | Coordinator placement stays collapsed | Open | [Reproduced](bugs/goodput-collapses-under-a-backlog.md#commits) at 5,000/s: the backlog remained 70 s after a restart, but so it did with the default placement. `OverloadGoodputTest` has the case. |
| 8 | An outside change in PostgreSQL drops an add | [Fixed](bugs/prepared-add-dropped-after-an-outside-change.md) | The rerun of `known-8` passed. Overwritten flushed data falls under entry 14. |
| 9 | Full disks do not recover | [Fixed](bugs/node-did-not-recover-from-a-full-disk.md) | |
| 10 | A foreign directory of 0.1.0 joins an upgrade | [Fixed](bugs/upgrade-trusted-equal-catalogs.md), with a limit | Such a directory names no cluster, so nothing contradicts a wrong `upgrade-id`. The upgrade still awaits all members, and can refuse a node that is far behind. |
| 11 | `replicas: 1` accepts an older directory | Open | [Mostly fixed](bugs/only-replica-served-an-older-directory.md). A second sync could protect the last 100 ms. A rollback of all disks is a limit: it equals an earlier crash. |
| 12 | Restored founders form a rival cluster | [Fixed](bugs/removed-nodes-on-old-images-formed-a-rival.md), with a limit | Images that no member reaches observe an ordinary reboot. |
| 13 | Two damaged disks, or a wrong vouch | Limit | A commit may exist on only two disks. |
| 14 | The external database has the only copy | Limit | It is the store, so its own replication protects flushed data. A MongoDB validator cannot reject a delete. |
| 15 | One dead and one rebooted replica stop a shard | Limit | The rebooted disk may be an older copy, and only the dead replica could show that. Serving could lose commits. |
| 16 | The single deadlock detector collapses | [Fixed](deadlock-probes.md) | Probes replaced the detector. `DeadlockProbeTest` breaks cycles while each coordinator shard has no leader. The run on 96 machines was not repeated. |
| 17 | Goodput collapses under overload | Open | [The collapse in the queues of participants is fixed](bugs/goodput-collapses-under-a-backlog.md#fix), as `OverloadGoodputTest` shows. `bench overload` at 12,000/s barely exceeded the capacity, and committed 11,190/s. The moving leaderships need 24 machines, and were not rerun. |
| 18 | Large puts delay other transactions | Speed target | Unrelated p99 was 183 ms against 50 ms. Not rerun. |
| 19 | A write burst beside wide reads | Speed target | `bench write-burst --rate 1000 --warm-up 5` drained in 3.18 s, against 1.26 s alone. No check-in failed. |
| 20 | Small requests with unbounded cost | Open | [Decoding](bugs/decoded-requests-and-replies-exhausted-the-heap.md) and [edits of large arrays](bugs/scattered-edits-of-an-array-took-quadratic-time.md) are fixed. Before that, with one replica, 10,000 `document.unset` of `/0` on 4,000,000 elements took 1.3 s, and other writes at most 0.16 s. Other costly requests were not rerun. |
| 21 | Coordinator loss on slow machines | Open | Check-ins failed too. Not rerun: it needs nine machines. |
| 22 | Slow recovery with real databases | Open | [Reproduced](bugs/goodput-collapses-under-a-backlog.md#commits) at 300/s: commits resumed about 20 s after a restart, and the backlog lasted [46 to 56 s, against 36 to 50 s on 0.3.0](bugs/goodput-collapses-under-a-backlog.md#against-030). The peak rate is only a speed target. |
| 23 | One MongoDB event stops many documents | Partly | [The snapshots are fixed](bugs/mongodb-snapshots-lost-to-unrelated-drops.md), and since 0.7.0 so is [a foreign drop](bugs/lost-mongodb-collection-stopped-the-others.md). The other events were not rerun. |
| 24 | Bulk reads cause elections | No longer reproduces | `bench bulk-read` and `bench sparse-scan` with `--rate 1000 --warm-up 5` and heaps of 768 MiB had no election and no failure. The audit of 10 million readings was not rerun. |
| 25 | Growth under load fails check-ins | Open | Not rerun: it needs 18 machines. |
| 26 | An emptied replica catches up slowly | Open | The reported 213 s were never reproduced. Not rerun: it needs several machines. |
| 27 | Snapshots are delayed or lost | Open | They [survive replica moves](bugs/snapshot-lost-to-a-replica-move.md), but not a node's stop: `SnapshotTest.survivesTheStopOfOneNode`. Not rerun: 40,000/s needs more cores. |
| 28 | A deadlock through an inherited intent | [Fixed](deadlock-probes.md) | It ended with LOCK_TIMEOUT after 500 ms, because such waits bypassed the lock table. `InheritedIntentDeadlockTest` has the case. |
| 29 | Scans and saturated keys block others | Open | [Many scans no longer lock their table](bugs/many-scans-locked-their-table.md). The other cases were not rerun. |
| 30 | The Java client under overload | Speed target | It recovered in 6 s against 2 s. Not rerun. |
| 31 | A damaged log halts its node | Open | The node could rejoin as an empty one by itself: `SelfHealingTest.nodeReplacesADamagedLogFromItsPeers`. |
| 32 | Unexplained single events | Open | Not rerun: no trigger is known. |
| 33 | An unacknowledged id stays UNDECIDED | Limit | An unsent request looks like a delayed one, so a final answer needs a logged abort. `resolve` is that call. A lookup that aborted would let readers end live transactions. |
| 34 | Wrong clocks expire ids early | [Fixed](expiry-clock.md) | With a retention of 1,000 s, all clocks were 400 s ahead at the first commit. After their correction, an id aged 700 s got EXPIRED. `ExpiryTest` has the case. |
| 35 | A true resend gets ID_CONFLICT | Fixed | [The catalog keeps former definitions](bugs/resend-after-a-drop-or-rename-conflicted.md). |
| 36 | A stopped import leaves partial data | Partly | [No read sees the batches of an export](bugs/reads-see-an-unfinished-import.md). Those of a single file stay visible. A row of totals and a space after a comma still loaded, as valid CSV. |
| 37 | Residue of 0.2.0 in MongoDB and the feed | Limit | What that release overwrote or never stored cannot be derived. |
| 38 | The dashboard misleads | Fixed | [Lookup](bugs/dashboard-lookup-with-whitespace.md), [green](bugs/dashboard-green-beside-a-stuck-lock.md), [red](bugs/dashboard-red-after-an-abandon.md), [waiters](bugs/dashboard-undercounts-waiters.md), [keys](bugs/dashboard-cuts-off-long-keys.md), [statements](bugs/dashboard-makes-untrue-statements.md). |
| 39 | A client cannot decode a newer code | Limit | The released client of 0.2.0 cannot change. Those of 0.3.0 and 0.4.0 know every code and column type that a node sends. A release that adds one must first make `ReplyWire` and `SchemaProtos` tolerate it. |
| 40 | A wait is counted twice | [Fixed](bugs/wait-for-a-pending-change-counted-twice.md) | |
| 41 | SNAPSHOT_LOST for an intact snapshot | [Fixed](bugs/queued-snapshot-reads-were-reported-as-lost.md) | |
| 42 | A feed cursor expires within its retention | [Fixed](bugs/feed-cursor-expired-after-1000-leaderships.md) in 0.7.0 | |
| 43 | Cut refusals; an import ignores a store's limits | Fixed | [Refusals](bugs/grpc-errors-were-cut-silently.md), [import](bugs/import-ignored-the-limits-of-external-stores.md). |
| 44 | A restore omits database definitions | Missing feature | A backup holds data and Twofold's schemas, and `restore` lists what it omits. Not rerun. |
| 45 | Security limits | Missing features | [Database TLS is fixed](bugs/databases-were-reached-without-verified-tls.md). So is [the fingerprint](bugs/built-collision-was-answered-as-a-duplicate.md), since 0.7.0. [The other limits](../docs/operations/security.md#limits) remain. Not rerun. |
| 46 | Release and documentation leftovers | [Fixed](bugs/java-example-failed-on-java-17.md) | Also, `bin/test-release` checks the archive's links, the README names its figures' stores, and the help of `--loops` names follower loops. |
