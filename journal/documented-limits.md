# The documented limits of 0.6.0

A review of release 0.6.0 listed the faults that its manual and journal already described, and the places where its pages contradicted each other. This is their state in 0.7.0; [another entry](documented-caveats.md) has its caveats and loosened tests.
"Fixed" means that the linked report's test exists and is not expected to fail; this review reran few of them. "Open" means that [the known issues](../docs/reference/known-issues.md) have a row, and [this list](open-issues.md) its test, if it has one.

## 1. Lost data and wrong answers

| Row | Fault | State |
|---|---|---|
| 1.1 | Old images of a shard served half a transaction after the other nodes returned | [Fixed](bugs/old-images-that-started-first-served-half-a-transaction.md). So is [a part that an old coordinator shard aborted](bugs/coordinator-on-old-images-aborted-half-a-commit.md). Open for [a commit that is delivered late](bugs/old-images-were-read-beside-a-shard-that-they-had-not-heard.md). |
| 1.2 | An exception handler discarded a trigger's write | [Fixed](bugs/exception-handler-discarded-a-triggers-write.md), also for [a write that fails](bugs/handler-hid-a-failed-write.md) |
| 1.3 | Two clock errors expired every timed id | [Fixed](bugs/two-clock-errors-expired-every-id.md) |
| 1.4 | A copy took over the databases | [Fixed](bugs/copy-took-the-database-of-a-stopped-cluster.md). Impossible for a clone of whole machines, which observes the same as a rebooted original. |
| 1.5 | Fast clocks deleted rows early | [Fixed](bugs/policy-under-a-fast-clock-deleted-fresh-rows.md) after a jump, which is only slewed: it may be the correction of slow clocks. Impossible for a node that starts under fast clocks, which equals downtime. |
| 1.6 | The cluster served after its archive showed a loss | [Fixed](bugs/cluster-served-after-its-archive-diverged.md). Impossible while the store fails. |
| 1.7 | An only replica served an older directory | [Narrowed](bugs/only-replica-served-an-older-directory.md). Impossible if no other disk has changed since the copy. Closing the last 100 ms would stop a shard with its peer. |
| 1.8 | Old images of all replicas form a rival | [Impossible](bugs/removed-nodes-on-old-images-formed-a-rival.md): until a member reaches them, they observe an ordinary reboot. |
| 1.9 | A recovery on an old survivor loses a whole transaction | Impossible: no reachable byte differs from a history without it (`lossWithoutATraceIsWholeAndItsDirectoriesStayOut`). |
| 1.10 | Another program's write overwrites a commit | Impossible to prevent: the database's owner can remove any guard. The store stops until an operator repairs or accepts it. A repair from the retained flushes was not tried, since it would undo an intended write. |
| 1.11 | The database loses flushed data | Fixed within the replay window, for [MongoDB](bugs/older-mongodb-lost-acknowledged-documents.md) and for [a lagging standby](bugs/attachment-ignored-lagging-standbys.md). Impossible beyond it, where no copy is left. [Open](bugs/state-before-an-attachment-stopped-every-collection.md) for a state that precedes an attachment or the like. |
| 1.12 | Old clients are admitted | [Fixed](bugs/old-client-charged-twice-across-a-restore.md) for a restore. Impossible for 0.3.0 and earlier: they set no header or user agent of their own, so their requests equal those of a correct program that sends no optional header. |
| 1.13 | The import of one file is visible in part | No bug: its batches are ordinary transactions in a store that stays in use. An export's import is atomic. |
| 1.14 | A restore changed the type of a small `long` id | [Fixed](bugs/small-long-id-became-an-int.md) |
| 1.15 | A sequence repeated after a promotion | [Fixed](bugs/sequence-repeated-after-a-promotion.md) |
| 1.16 | A foreign directory joins an upgrade from 0.1.0 | [Impossible](bugs/upgrade-trusted-equal-catalogs.md): its bytes name no cluster. |
| 1.17 | Backups of 0.1.0 to 0.3.0 lack bodies, or mix two kinds of value | [Impossible](bugs/objects-in-the-form-of-a-wrapper-changed-type.md): the information was never stored. |
| 1.18 | Too many damaged disks, a false `fdatasync`, a restore | Impossible: no copy of the commit is left. |

## 2. Security

| Row | Fault | State |
|---|---|---|
| 2.1 | A scoped token decided other applications' ids | [Fixed](bugs/scoped-token-decided-other-ids.md) |
| 2.2 | A fingerprint could be forged | [Fixed](bugs/built-collision-was-answered-as-a-duplicate.md) |
| 2.3 | A leaked node key stayed good | [Fixed](bugs/retired-authority-stayed-connected.md) for open connections. For clients, see contradiction 16. |
| 2.4 | Status, metrics and foreign keys leaked across scopes | Fixed for [the status](bugs/status-showed-other-stores-values.md) and [foreign keys](bugs/scoped-token-learned-another-table.md). So is [a reference that a trigger sets](bugs/trigger-set-a-reference-outside-the-scope.md), from the finalization on. |
| 2.5 | Loopback has no authentication | No bug: it is the documented default, and `security: tls` requires tokens there. Unchanged. |
| 2.6 | Nothing is encrypted at rest, and audit lines are not synced | No bug: missing features that no page promises. Unchanged. |

## 3. Crashes, hangs and stopped shards

| Row | Fault | State |
|---|---|---|
| 3.1 | A convoy after a partition | [Fixed](bugs/convoy-after-a-partition.md) |
| 3.2 | An overloaded MongoDB stops commits | [Fixed](bugs/sudden-overload-of-mongodb-stopped-commits.md) in the simulator, and checked by one run on a real server. The lasting flush lag is open. |
| 3.3 | A dropped collection stopped all others | [Fixed](bugs/lost-mongodb-collection-stopped-the-others.md) |
| 3.4 | A row that PostgreSQL rejects stopped its shard | [Fixed](bugs/one-rejected-row-stopped-its-shard.md) |
| 3.5 | A document that MongoDB rejects stopped its collection | Fixed for [a rejection](bugs/conditional-document-write-skipped-validation.md) and for [a timeout](bugs/flush-that-timed-out-stopped-its-shard.md) |
| 3.6 | A stopped collection congested its shard | [Fixed](bugs/lost-mongodb-collection-stopped-the-others.md) |
| 3.7 | Adds to large rows built a backlog | [Fixed](bugs/adds-to-large-rows-build-a-backlog.md) |
| 3.8 | Recovery is slow after a full restart | Open. Resolves do not wait for the backlog (`resolvesAfterAPowerLossOfAllNodesTakeASecondWhateverTheBacklog`). |
| 3.9 | Throughput collapses on many machines | Open, and not rerun |
| 3.10 | A convoy on exclusively locked keys | Open |
| 3.11 | Successive idle holders stall a row | Open. [No order of the queue avoids it](bugs/successive-idle-adders-delayed-other-adds.md). |
| 3.12 | 257 scans locked their table | [Fixed](bugs/many-scans-locked-their-table.md) |
| 3.13 | A snapshot stalled all flushes | [Fixed](bugs/snapshot-waited-for-a-locked-table.md) for a locked table, and for [a slow connection](bugs/slow-connection-of-a-view-delayed-flushes.md) |
| 3.14 | A large document in MongoDB starves | [Open](bugs/rejected-edits-reloaded-a-large-document.md) while its node is short of CPU |
| 3.15 | One dead and one rebooted replica stop a shard | Impossible: the rebooted disk may be an older copy, and only the dead replica could show that. |
| 3.16 | A full follower filled its disk | Fixed: `FullDiskTest.shardTakesNoNewDataWhileOnlyAFullFollowerKeepsUp` |
| 3.17 | The memory plan does not charge every buffer | Open. No node has ended in [the sweep](memory-plan.md) at 512 MiB. |
| 3.18 | A huge transaction causes elections | Open |
| 3.19 | Cheap requests stall a shard | [Fixed](bugs/scattered-edits-of-an-array-took-quadratic-time.md) for edits of a large array. The 8 s of scans after gets, on 0.3.0, were not verified. |
| 3.20 | Index lookups overload the coordinators | Open |
| 3.21 | Concurrent schema changes timed out | [Fixed](bugs/concurrent-schema-changes-failed.md) |
| 3.22 | A token bucket delays heartbeats | Open |
| 3.23 | A split pauses for long | Open; [the cause](splits.md#the-pause-on-real-processes) is known. That it waits for a metadata leader is no bug: the split commits there. |
| 3.24 | An unfinished import waits for an operator | [The status names it](bugs/status-omitted-an-unfinished-import.md). See contradiction 9. |
| 3.25 | A guard's removal raced an attachment; a column change stalled all reads | [The race](bugs/refused-attachment-removed-an-adopted-guard.md) is fixed unless a node fails during it, and so is [the stall](bugs/column-change-queued-behind-a-long-query.md). |
| 3.26 | Single unexplained events; a forwarded request restarted its timeout | The events have no known trigger, and were not verified. The timeout is fixed: `ForwardingTest.timeInTransitCountsTowardTheTimeout`. |

## 4. Other broken promises

| Row | Fault | State |
|---|---|---|
| 4.1 | An import published data without its constraints | [Fixed](bugs/import-before-finalization-lacked-constraints.md) |
| 4.2 | A resend conflicted after a drop or rename | [Fixed](bugs/resend-after-a-drop-or-rename-conflicted.md) for the last 256 such changes, also after [an import](bugs/import-omits-former-definitions.md). Open for [a reused name](bugs/reused-column-name-matched-another-request.md), and for a rounded `real` after a restore. |
| 4.3 | A resend with an extended year conflicted again | [Fixed](bugs/valid-resend-no-longer-bound.md) |
| 4.4 | A stopped node loses snapshots and backups | [A backup starts again](bugs/backup-failed-when-a-node-stopped.md). Open for snapshots. |
| 4.5 | A feed cursor expired within its retention | [Fixed](bugs/feed-cursor-expired-after-1000-leaderships.md) for up to 65,536 leaderships |
| 4.6 | A lookup stays UNDECIDED | Impossible: the request may still arrive, so only a logged abort is final. `resolve` logs it. |
| 4.7 | Each schema change took 3 s | [Fixed](bugs/schema-change-awaited-an-unused-server.md) |
| 4.8 | A resend lacks results over 64 KiB, or an interactive commit's for a scoped token | No bug: both are documented, and the reply has the outcome and `results_omitted`. Unchanged. |
| 4.9 | A new constraint's check started again | [Fixed](bugs/constraint-check-started-again.md). That it is slow is open. |
| 4.10 | A generated column refused an import | [Fixed](bugs/import-fired-triggers.md) |
| 4.11 | An import of 0.4.0 cannot resume | [Fixed](bugs/partly-locked-import-could-not-resume.md) |
| 4.12 | `set-bounds` failed beside a repeated creation | [Fixed](bugs/concurrent-schema-changes-failed.md) |
| 4.13 | An attachment blocked a new table | [Fixed](bugs/attachment-blocked-a-new-table.md), also [across clusters](bugs/attachment-blocked-another-clusters-change.md) |
| 4.14 | An acceptance is reset | [Fixed](bugs/immediate-acceptance-of-a-mongodb-repair-is-reset.md) after an update. No bug after an unreported delete: the reset loses nothing, and makes `status` name that delete before it is accepted. The manual says to wait two seconds. |
| 4.15 | A `$symbol` is refused; one operator with `WHEN OTHERS` refuses all triggers | The first is [fixed](bugs/symbol-was-refused-outside-a-partial-index.md). The second is no bug: a node of 0.6.0 would discard that trigger's write during an upgrade, and the manual lists the refusal. |
| 4.16 | Backups fail, and a restore omits definitions | The failures are [narrowed](bugs/backup-failed-on-a-delay-that-would-pass.md), and open. The commands now [name the omissions](bugs/restore-and-import-omitted-checks-silently.md). |
| 4.17 | A failover stalls for seconds | Open |
| 4.18 | The archive's alert reset; HTTP omits column traits; tracing has another log format | The alert is [fixed](bugs/diverged-archive-had-no-lag.md). The others are unchanged, and break no promise. |
| 4.19 | The documents misstated the open bugs | Fixed: each report now names its present tests, or links to their replacements. |

## Contradictions

| Number | The manual said | Settled |
|--:|---|---|
| 1 | No other loss is known, but several pages had one as a caveat | Each is fixed, or is among the known issues or the limits of the guarantees. |
| 2 | A recovery is refused if data may be missing, yet can lose a transaction | The page and the proto now state row 1.9. |
| 3 | No guarantee depends on clocks, yet they delete rows early | Rows 1.3 and 1.5 |
| 4 | A trigger's write to a table aborts, or is discarded | Fixed, as row 1.2 |
| 5 | A constraint always holds, yet accepted rows are not checked | [Fixed](bugs/accepted-rows-violated-valid-constraints.md): it is pending until they are. |
| 6 | An unknown field is INVALID, yet 0.5.0 ignores `unique` | Impossible: that release cannot change. It refuses `add_constraint`, which the Java client sends and the proto recommends. |
| 7 | The guarantees are the same with databases, yet values are rounded, commits overwritten and nothing is archived | The page now says so. Rounding to a declared type is no bug; see also row 1.10. |
| 8 | An outcome can be queried within 30 s, yet a lookup stays UNDECIDED | Impossible, as row 4.6 |
| 9 | `resolve` is final, yet an unfinished import's ids stay UNKNOWN | Impossible. The id has committed in the export, so ABORTED would let its retry apply twice. COMMITTED would be false while its writes are invisible, and after `import --abort`. The page now names the exception. |
| 10 | An old id never runs, yet a young cluster runs it | No bug: that cluster has deleted no outcome. The page now covers a restored cluster. |
| 11 | A feed page is empty only at the end, but not with a scope | [Fixed](bugs/scoped-feed-page-was-empty-before-the-end.md) |
| 12 | The feed has every change as requested, yet omits some and computes others | The page and the Javadoc now list both. A replay needs the computed values, and no index. |
| 13 | No zone holds a majority, yet one can | Fixed for [a lower count](bugs/lower-replica-count-gave-one-zone-a-majority.md) and [a changed zone](bugs/changed-zone-skipped-the-balance-check.md). Impossible with two zones, or five replicas on 5 + 1 + 1 nodes. |
| 14 | A scope hides other stores, yet a foreign key shows their rows | As row 2.4 |
| 15 | `forget-results` erases the values, yet a split keeps them | [Fixed](bugs/forget-results-kept-an-aborts-values.md) |
| 16 | `cluster remove` revokes a certificate, yet clients trust it | Impossible for that command: a client sends its token with its first request, and knows only `ca.pem` then. Replacing the authority changes that file, and the page now says so. |
| 17 | All expired records are gone by `SWEPT UNTIL`, yet a parent stays | The page now excepts it, since the foreign key must hold. [Cycles are fixed](bugs/rows-in-a-cycle-never-expired.md), and open past 2,048 rows. |
| 18 | An import checks all input first, but not against indexes | [Fixed](bugs/invalid-value-imported-a-file-in-part.md) for types, checks and triggers. A file's keys and constraints depend on rows that clients may write meanwhile, so the help now excepts them. |
| 19 | A value keeps its type, but a `long` id does not | Fixed, as row 1.14 |
| 20 | A standby within the window loses nothing, yet sequences repeat and shards stop | Rows 1.15 and 1.11 |
| 21 | The document store has only compare-and-set, yet it keeps indexes and flushes in transactions | No bug: one document's call updates its own entries, and a flush follows the commit. |
| 22 | Unrelated transactions continue, yet one collection stops others and a unique value needs every shard | Rows 3.3 and 3.6. The check of a unique value does need those shards. |
| 23 | Locks are held until the decision, yet slow holders lose them | No bug: such a transaction never commits, as the page now says. |
| 24 | A hot key holds nobody back, yet convoys are known | Rows 3.1, 3.7, 3.10 and 3.11. Under strict locking a waiter keeps its other locks, so the page excepts their waiters. |
| 25 | A request commits once memory is free, yet some never fit | No bug: the id stays open, and the error names the setting. The page now says so. |
| 26 | Only the listed limits give TOO_LARGE, yet others do | The list now has the missing ones. That it has all was not verified. |
| 27 | An index needs a change token, or does not | It needs none, and the proto now says so. |
| 28 | A repeated step returns its first reply, and adds never queue, yet both have exceptions | The page and the proto now name them. |
| 29 | `archive status` fails only if it is behind or has a gap; a divergence may raise no alert | The alert is [fixed](bugs/diverged-archive-had-no-lag.md), and the help now agrees with the command. |

## Why the limits of the guarantees remain

| [Limit](../docs/guide/guarantees.md#limits) | Reason |
|---|---|
| RETRY leaves the id open | Row 4.6 |
| Ids with a time expire | Their outcomes would fill any disk. An id without a time keeps its outcome. |
| A read-only one-shot has no outcome | [It has no effect that could apply twice](outcomes.md#a-read-only-transaction-with-an-id). |
| Earlier outcomes and steps have weaker hashes | The earlier requests were never stored, so they cannot be hashed again. Only its own token or an administrator can send a transaction's step, and a collision applies nothing. |
| An unfinished import | Contradiction 9 |
| A majority, and a rebooted replica | Row 3.15 |
| Damaged disks, `fdatasync`, one machine, a restore | Row 1.18 |
| A row's expiry | Row 1.5 |
| Nodes are trusted | Raft tolerates no member that lies. Three replicas cannot, under any protocol. |
| A recovery sees only the survivors | Row 1.9 |
| Another program's writes, and an older database | Rows 1.10 and 1.11 |
| A clone takes the database | Row 1.4. Until its next renewal, an original that was cut off cannot know of the clone. Checking the lease in each flush was not tried, and would not give the clone the original's commits. |
| Former directories beside an unmoved node | [Only the databases know the former directories](bugs/former-directories-served-while-the-moved-nodes-were-stopped.md), and only those left under 0.7.0. Open while none answers. |
| One replica | Row 1.7 |
| Old images of most replicas | While all nodes with the proof are down, the shard observes an ordinary reboot. Awaiting them would stop transactions that need no unreachable shard. |
| Images of all replicas | Row 1.8 |
| Founding from an outdated file | Empty disks that nobody contacts equal those of a new cluster, so [founding needs a command](lineage.md#how-a-cluster-is-founded). |

## Promises that 0.7.0 states more narrowly

| Promise of 0.6.0 | Exception | Reason |
|---|---|---|
| No commit waits for the archive's store | Up to 5 s after a reboot of all metadata replicas | Row 1.6 |
| A moved cluster serves by itself | It needs `accept-move` | Row 1.4 |
| Clients of 0.4.0 work | Not on a restored cluster | Row 1.12 |
| A salvage deletes no replica | It discards a log whose checkpoint is missing | [That log continues no state](bugs/start-without-checkpoints-destroyed-the-logs.md). Release 0.6.0 discarded it at any start. |
| A drain never gives a zone a majority | A removal that leaves two zones | One of two zones must hold a majority. |
| Decimals are exact | Fraction digits past 100 are rounded | [Release 0.6.0 aborted there](bugs/product-of-quotients-aborted-as-an-overflow.md). |
| An INVALID step does not count | In the Java client, one with too large results ends the transaction | [It has applied](bugs/client-called-an-applied-step-invalid.md). |
| A value keeps its BSON type | An expression's small result of a large `long` is an `int` | [A small `long` is read back as a wrapper](bugs/results-took-the-wrong-number-type.md), so either its type or its spelling must change. |
| A lookup is ordered by the index's columns | A type that is held as text and has no [sort key](bugs/lookup-ordered-a-later-number-as-text.md) is ordered by its text | Open, as in 0.6.0. [Refusing those lookups failed](bugs/types-held-as-text-were-ordered-as-text.md). |
