# Names and tests of the known issues

[The bug reports](bugs) have the cause of each named [known issue](../docs/reference/known-issues.md). The last column has its test that is expected to fail, or the reason why no quick, deterministic test shows it.
Entry numbers refer to [the earlier issues](earlier-issues.md), which list some lesser open ones too. [The documented limits](documented-limits.md) say why each limit of the design remains.

## Lost data and wrong answers

None is known.

## Other issues

| Trigger | Name | Test |
|---|---|---|
| One caller reads hundreds of busy rows in a loop, while the cluster is loaded. | [Preclaims](preclaims.md) | None: it needs a limit on CPU time, which the simulator lacks |
| Interactive transactions take exclusive locks on a few keys faster than the locks change hands. | Entry 6 | `HotKeyOverloadTest.transactionsThatCommitAboveTheCapacityTakeUnderASecond`. It shows the latency, not the fall of throughput on busy cores |
| Several holders go idle on a row, one after another, while a conflicting request waits for it, and at least half of the row's recent interactive transactions are that slow. | `recheck-tools-4` | `LockTableTest.successiveIdleAddersDelayNoOtherAdder` |
| One transaction writes several hundred thousand documents while other programs take the nodes' cores. | `stress-5` | None: it needs long pauses of the garbage collector, which a test cannot schedule |
| With `document_participant_placement: coordinator`, a shard deletes 48,000 documents while a transaction that has only read an absent one is open. | [Absent documents](bugs/deletions-failed-a-read-of-an-absent-document.md) | `AbsentDocumentsTest.deletionsFailNoReadOfAnAbsentDocumentAtACoordinator` |
| A standby is promoted that was disconnected during an attachment, or follows another standby and is not in the URL, or before the attachment has replied. | [Lagging standbys](bugs/attachment-ignored-lagging-standbys.md) | `DetachTableTest.standbyThatLacksAnAttachedTableGetsNoEmptyOne` and `StandbyPromotionTest.standbyThatLacksARecordedAttachmentStopsTheShard` assert the stop, since the lost rows make it the safe result |
| An add creates a row from a default whose text cannot be parsed again. | [Text of a default](bugs/add-parsed-the-text-of-a-default.md) | `UserCodeTest.addCreatesARowFromADefaultWhoseTextIsAmbiguous` |
| The role has lost USAGE on PL/pgSQL, and a default has user code. | [`stores10-4`](bugs/planning-of-a-default-needs-plpgsql.md) | `UserCodeTest.defaultWithUserCodeIsComputedWithoutUsageOfPlpgsql` |
| A node is added after a recovery, while expelled nodes still run. | [Seed 910000417](independent-check.md#release-080), [seed 920001699](changed-fault-tests-0.8.0.md#seed-920001699) | None yet: `bin/simulate --seed 910000417` and seed 920001699 fail on `3d60b3527` |
| With one replica, all nodes reboot during a move of the metadata shard. | [Seed 920000760](changed-fault-tests-0.8.0.md#seed-920000760) | `bin/simulate --seed 920000760` fails on `3d60b3527`. The entry describes a test and a fix |
| The only holder of a lease's new generation is lost. | [Seed 800004823](bugs/loss-of-the-only-lease-holder-needs-an-operator.md) | `NodeLeaseTest.survivorAcquiresAfterTheOnlyHolderOfAGenerationIsExpelled` |
| New bounds exclude a former default, or a changed default needs a tablespace's privilege. | [A lead](leads/postgresql.md), [`tables10-1`](bugs/changed-default-needed-an-unreported-privilege.md) | None has been written: the first was seen once, and the second found by reading |
| A database fails briefly after a reboot and a recovery. | [Seed 810004461](bugs/lease-was-delayed-after-a-recovery.md) | None has been written. That seed shows it |
| A replay meets a rejected row of a table that is being detached, one that a split has moved, or too many for its memory, or a rule that stops a table's writes. | [`tables7-3`](bugs/replay-stopped-on-a-rejected-row.md) | `RejectedFlushTest.rowThatAPromotedStandbyRejectsDuringADetachmentHoldsBackOnlyItsTable`. It shows only the detachment |
| Thousands of index lookups a second run on a hundred shards. | [Indexes](indexes.md#the-fan-out) | None: the simulator does not model CPU time, and on real processes the result depends on the machine |
| MongoDB returns to a state from before an attachment, a foreign write, a detachment or a split, or a former primary whose timeline the role cannot read starts again. | [Timelines](bugs/former-primary-without-wal-functions-was-used.md), [`transfer6-12`](bugs/state-before-an-attachment-stopped-every-collection.md) | `DeferredWritesTest.stateFromBeforeAnAttachmentStopsNoOtherCollection`, `ListedStandbyTest.formerPrimaryIsRefusedWithoutAReadableTimeline`. None for the other states, where the stop is the safe result |
| MongoDB returns to a state from before a creation that stayed pending while MongoDB was reachable. | [`clients10-5`](bugs/pending-creation-prevented-a-replay.md) | `DeferredWritesTest.creationThatStaysPendingPreventsNoReplay` |
| All nodes restart under load, or nodes are short of CPU, while thousands of callers retry. | Entries 5, 17, 22 | None: the simulator does not model CPU time, and on real processes the result depends on the machine. `OverloadGoodputTest` models slow participants, and passes |
| A cluster of many machines is overloaded or grown near its capacity, or loses a coordinator or a disk on slow machines. | Entries 16, 21, 25, 26 | None: it was seen only on many machines near their capacity |
| A site or a coordinator node fails under a high load. | [Failover](failover.md#where-the-time-went-in-050), [three sites](three-sites.md) | None: the delay is the JIT compilers' CPU time at 40,000 transactions a second or more |
| A token bucket of over 256 KiB limits the nodes' links to about 10 Mbit/s. | `recheck2-core-3` | `FragmentWindowTest.largeTokenBucketDelaysNoHeartbeat`, `FragmentWindowTest.tokenBucketQueuesNoLongerThanAnyOtherLink`. They show the delay, not the elections |
| A node stops while it holds a snapshot, or a coordinator node cannot reach it. | Entry 27, [`core9-3`](bugs/cut-link-lost-a-snapshot.md) | `SnapshotTest.survivesTheStopOfOneNode`, `isReadThroughANodeThatIsCutFromOneView` |
| A backup's documents outlast MongoDB's snapshot history, a page twice takes two minutes, or a change stays pending for two minutes. | [Delays of a backup](bugs/backup-failed-on-a-delay-that-would-pass.md) | `MongoBackupTimeoutTest.backupOutlastsTheSnapshotHistory`, `BackupSimulationTest.backupWaitsForAPageOfOverFourMinutes`. The pending change would take two minutes of real time |
| Buffers exceed the memory plan. | [The plan](memory-plan.md), [dry runs](bugs/dry-run-fetched-a-value-without-a-limit.md) | None: no load is known that exhausts the heap |
| Some 100,000 expired rows of a shard wait for their children. | [`archive6-6`](bugs/referenced-rows-stored-aborts.md) | None: the simulator does not model CPU time, and on real processes the result depends on the machine |
| Over 2,048 expired rows reference each other in one cycle. | [`user6-6`](bugs/rows-in-a-cycle-never-expired.md) | `ReferencedRowExpiryTest.ringBeyondTheLimitOfASearchIsDeleted` |
| A document is written under fast clocks. | [Future write times](bugs/document-written-under-fast-clocks-expires-late.md) | `RecordExpiryTest.documentWrittenWhileAllClocksAreAheadExpiresOnTime` |
| A shard is split. | [Splits](splits.md#the-pause-on-real-processes) | None: the long pauses were measured on shared cores, and the simulator does not model CPU time |
| Successive splits under 0.6.0 have filled a node's disk. | [`growth6-4`](bugs/successive-splits-filled-the-disks.md) | None: it needs that release and a mounted disk, and the simulator does not model compactions |
| A row or document shard is split while a prepared transaction cannot learn its outcome. | [Attempts in doubt](bugs/attempt-in-doubt-prolonged-the-drains.md) | `SplitFaultTest.attemptInDoubtPausesNoOtherKeyForLong` |
| A backup is taken while an import is being published, or before `cluster finalize` an import is aborted just before that. | [`operator8-4`](bugs/aborted-import-left-its-expiry-policy.md) | `ImportPhaseTest.backupBeforeThePublicationHasNoPolicyOfTheExport`. It shows only the backup: the command has no pause before its publication |
| A unique index or foreign key is added while the nodes are short of CPU. | [Independent check](independent-check.md#the-built-in-stores) | None: the check [no longer starts again](bugs/constraint-check-started-again.md), and the simulator does not model CPU time |
| Before `cluster finalize`, a column is renamed between the addition of a unique index on it and a resend of that request. | [`repairs8-4`](bugs/renamed-index-was-reported-as-undone.md) | `InterruptedConstraintCheckTest.resentAdditionRecognizesItsIndexAfterARenameBeforeTheFinalization` |
| An exported row fits an index only with its sort keys, so the index follows the publication. | [`stores9-3`](bugs/import-omitted-an-index-that-needs-its-sort-keys.md) | `AttachedImportTest.indexWhoseRowFitsOnlyWithItsSortKeyPrecedesThePublication` |
| A request from before the finalization is resent after its table, column or index was created again. | [`tools9-1`](bugs/reused-name-matched-an-imported-outcome.md) | `UncomparableResendTest.requestFromBeforeTheFinalizationIsADuplicateAfterItsTableWasRecreated` |
| A request is resent after its column was renamed and that name reused. | [`repairs8-2`](bugs/reused-column-name-matched-another-request.md) | `UncomparableResendTest.requestWhoseColumnNameWasReusedIsADuplicate` |
| A request is resent after a restore, and a `real` column had rounded its value. | [`transfer6-7`](bugs/resend-after-a-drop-or-rename-conflicted.md) | `ComputedDefaultTest.resentValueThatWasRoundedIsADuplicateAfterARestore` |
| A request that 0.6.0 decided is resent, with both signs among its fifth and later zeros, or with a parameter of over 100 characters. | [`values7-3`](bugs/new-refusals-made-resends-conflict.md) | `ComparedRequestTest.sixZerosMatchAnEarlierRequestWhoseLastZeroWasNegative`. It shows only the zeros |
| A request with such a parameter that 0.7.0 decided is resent through a node of 0.6.0. | [`values7-3`](bugs/new-refusals-made-resends-conflict.md) | `ComparedRequestTest.negativeZeroOfAnEarlierReleaseMatchesAZeroBeforeTheFinalization`. It sends the operations that 0.6.0 makes of `-0.0` |
| A MongoDB document of megabytes gets dozens of writes a second that need its body: `set`, `unset`, or appends that are rejected, while its node is short of CPU. | [`recheck-locks-4`](bugs/rejected-edits-reloaded-a-large-document.md) | `RejectedEditTest.rejectionsAroundACommittedAppendLoadTheBodyOnce` |
| MongoDB suddenly has a small fraction of the capacity that the load needs. | [An overloaded database](database-overload.md) | None: the slow drain of the backlog is R190, and the simulator does not model the cost of idle shards |
