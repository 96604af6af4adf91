# Open bugs in the core

Testers found these bugs on real processes. None is fixed. Each has a test that is marked `@ExpectedToFail`.

| Entry | Test | Symptom in the test |
|---|---|---|
| `tools-8` | `OutdatedDirectoryTest.onlyReplicaOnAnImageFromAnEarlierStartServesNoPartialTransaction` | With one replica, a read shows a transaction's document write without its row write. |
| `tools-9` | `OutdatedDirectoryTest.removedFoundersOnOldImagesLoseNoCommitWhileTheMembersRun` | A removed founder answers COMMITTED, and the members lack the write. |
| `tools-10` | `UnreplicatedUpgradeTest.equalCatalogsAloneConfirmNoDirectory` | Two directories of 0.1.0 that share no shard confirm each other. |
| `core-3` | `DeadNodeRecoveryTest.vouchForAnEmptyNodeRecoversFromTheOnlyIntactNode` | 20 s after the vouch, a write still gets UNAVAILABLE. |
| `core-4` | `LogRelocationTest.longUnreleasedTailDoesNotRetainTheSegmentsOfOtherGroups` | 130 MiB of unreleased entries keep another group's released segments; 120 MiB do not. |
| `history-3` | `CoordinatorLinkTest.deadlockIsBrokenAcrossTheCut` | Both transactions of a deadlock get LOCK_TIMEOUT. |
| `history-4` | `CoordinatorLinkTest.oneWayCutIsRelayed` | A transaction gets UNAVAILABLE 8 s after a one-way cut. |
| `leads-3` | `CoordinatorLinkTest.nodeThatLeadsNoShardRelays` | With one coordinator shard, a transaction gets UNAVAILABLE 8 s after a cut. |
| `history-5` | `CoordinatorLinkTest.snapshotOpensThroughTheThirdNode` | The node that reaches all others cannot open a snapshot. |
| `review-5` | `CoordinatorLinkTest.schemasAreListedAndChangedAcrossTheCut` | A node that is cut from the metadata leader can neither list nor change schemas. |
| `history-8` | `ResendTimeoutTest.resendIsAnsweredWithinItsTimeoutWhileTheFirstCopyWaitsForALock` | A resend with a timeout of 200 ms has no reply after 2.2 s. |
| `stress-1` | `CatalogPropagationTest.concurrentInvalidOperationsShareCatalogFetches` | 200 invalid row operations fetch the catalog 200 times. |
| `stress-3` | `BufferAccountingTest.retainedResultsStayReservedWhileTheNextStepWaits` | A retained result of 60 KB reserves nothing while the next step waits. |
| `stress-4` | `BufferAccountingTest.defaultValuesOfWrittenRowsAreReserved` | Rows with 2 MB of default values reserve 34 KB. |
| `stress-5` | `BufferAccountingTest.documentLocksAreReserved` | 5,000 document writes reserve 21 bytes each, locks included. |
| `feed-8` | `BufferAccountingTest.feedWritesOfAnOpenTransactionAreReserved` | A transaction with over 1 MB of feed writes reserves 95 KB. |
| `feed-3` | `BufferAccountingTest.feedEntryIsReservedWhileItIsRead` | Fetching and decoding an entry of 1 MB reserves nothing. |
| `feed-5` | `CatalogPropagationTest.openTransactionSurvivesAnAdditionThatReachesItsLeaderLate` | A new column of a table that a transaction does not use ends it with LOCK_LOST. |
| `feed-6` | `SnapshotRebalancingTest.snapshotSurvivesTheAdditionOfNodes` | A read gets SNAPSHOT_LOST after row nodes were added. |
| `user-3` | `SnapshotRebalancingTest.snapshotOfExternalDocumentsSurvivesALeaderChange` | A read gets SNAPSHOT_LOST after a leadership handover. |
| `history-7` | `RepeatedDeadlockTest.backlogDrainsAfterAStall` | The backlog of a stall of 1 s has not drained 3 s later; without readers it drains within 0.5 s. |

Only a bug's own assertion uses `assertSoftly`, and the annotation accepts only its `MultipleFailuresError`.
A failure in a test's setup, such as a simulator timeout, therefore still fails the build.

Some tests show the cause and not the whole effect:

- `BufferAccountingTest` shows the missing reservations. It exhausts no heap, and does not reach the invariant of `stress-5`.
- `core-4`: the test shows the retained segments, not the OVERLOADED replies that follow.
- `stress-1`: the test counts fetches, not the elections that their load causes.
- `tools-10`: the test checks the confirmation rule, without directories of 0.1.0.
