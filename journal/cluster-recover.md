# `cluster recover` in place of `cluster vouch`

## The problem

A vouch took an operator's word that a disk had lost nothing. Four of the known ways to lose commits, and two of the hangs, followed from it. Each earlier patch
(term skips, generations, metadata epochs, `LossBarrier`) ordered two histories after the fact, the last two by wall clock. None could say whether a transaction was partial.

## Dependencies (R39)

| Question | Options | Choice |
|---|---|---|
| Where are positions stored? | One key for each shard: up to one more write for each message. One record with all: about 560 bytes in every entry with 80 participants (estimated). One key with appends. | Appends of what has changed, rewritten after 16 KiB. A new leader need not read the key before it serves, since chunks merge by their maxima. |
| When? | A change starts an entry, or waits for the next | It waits. Otherwise reads would write. |
| How does a stopped replica report them? | Apply its whole log in memory, or replay the unapplied entries on two keys | The replay, whose memory does not grow with the log |

The model covered votes, commits and acknowledgements, without terms or the catalog. Reasoning about those added four records:

- **Execute carries the coordinator's term.** Terms are no longer skipped, so a coordinator that lost a term would reuse it, and could name a new attempt like a prepared one.
- **Abort carries its sender's term.** A presumed abort rests on that leader's first entry. A surviving log of the earlier term can still hold the decision.
- **The catalog version,** since table ids would be reused.
- **Each metadata change records every leader's term.** I first thought that a completed upgrade sufficed. But an idle shard whose survivors run on images from before the upgrade left no position anywhere.

The `coordinator` placement needed positions on the remote store's calls too. Waiting for the host shard's log instead would have held locks for one more replication round.

## The recovery (R40)

| Question | Options | Choice |
|---|---|---|
| How is the epoch committed? | A second round of messages, which a rerun resumes. Or one write on the driver, which handshakes spread. | The write. Members and their older images then join by one rule, and an interrupted run cancels itself once the driver is back. |
| May any image of a survivor take the epoch? | Yes, as first planned. Or it starts empty. Or only if it has nothing beyond the recovered logs. | The last. If the survivor ran on an old copy, its true directory has terms that the new epoch reuses. So the epoch holds each shard's last position. |
| What replaces an expelled voter's answer? | Nothing, or that position as a floor | The floor. Otherwise one disk lost just after the check loses a commit unnoticed. |
| State of an expelled member | `leaving`, or `removed` at once | `removed`: its address can be reused, its certificate is revoked, and it no longer counts as 0 in the median clock. |
| How does a salvaged shard serve? | Views without Raft, or a configuration of one voter | One voter, so that the ordinary backup runs. |

One case costs more than before: two empty disks and one intact replica need a salvage and a restore, where two vouches sufficed. Nothing shows that replica to be complete.

A run under TLS found that an expelled node never learned of its expulsion. Its certificate was revoked, so its address probe (R42) got no answer, and it believed no member's handshake.
A member now answers the handshake of a revoked peer before it closes the connection.

The change added 2,552 lines of production code and removed 1,043. `Topology` went from 625 lines to 315, beside `NodeHealth`, `HeartbeatExchange`, `MetadataCache` and `ReplicaBootstrap`.

## Outdated directories

- An only replica awaits the positions in all logs, its own node's included. A node reads them when a survey asks.
- Silent drained and dead members are awaited again.
- The membership version is the epoch and the number of nodes ever added. A counter of all changes would need a new format, and a stale group would raise it by marking nodes dead.

## What an independent check found

| Evidence that was ignored | Now |
|---|---|
| All replicas of a shard rebooted on old images, and served half transactions, while running coordinators held the positions. Only single replicas compared them. | `DependencySurvey`. It awaits only reachable nodes, so that a silent node of another role stops no shard. |
| A survivor's sync marker was ahead of its log, yet the replica counted. | It counts as moved until it has recovered. |
| The archive had a point beyond the surviving logs. | The check reads the latest point. An unreadable archive blocks nothing, since stopping it needs a metadata leader. |

## Each rule has a test that fails without it

| Removed | Fails |
|---|---|
| The vote's position | `DependencyTest.decisionShowsALostPrepare`, and 2 of 18 seeds of `RandomRollbackTest` |
| The commit's | `appliedWriteShowsALostDecision`, `resentCommitShowsALostDecision`, and 6 of 18 seeds |
| The acknowledgement's | `forgottenCommitShowsALostWrite`, and none of those seeds |
| The term of Execute; of Abort | `prepareShowsALostTerm`; `presumedAbortShowsALostTerm` |
| The merge before a rewrite | `positionsOutliveCheckpointsRewritesAndTheirLeader` |
| The fence check; its adoption in a salvage | `databaseFenceShowsLostEntries`; `SalvageTest.backupHasWhatOnlyTheDatabaseKept` |
| The floor | `ClusterRecoveryTest.lossOfTheNewestLogAfterTheCheckStopsTheShard` |
| Moved directories | `movedDirectoryCountsAsEmpty` |
| The comparison before an epoch is taken | `lossWithoutATraceIsWholeAndItsDirectoriesStayOut` |
| Durable requests | `membersStayStoppedThroughRestartsUntilTheDriverCancels` |

## Replaced tests and scripts

New tests are in `ClusterRecoveryTest` unless a class is named.

| Was | Is |
|---|---|
| Script `storage-5`; `IncarnationTest.originalThatWasDeclaredDestroyedElectsNobody` (expected to fail); both tests of a vouch for a moved directory | `movedDirectoryCountsAsEmpty`; `IncarnationTest.directoryCountsAsMoved...`, `directoryDoesNotCountAsMoved...` |
| Script `leads-5` | Unchanged. Only its `--follow-advice` calls the deleted command, and that asserts nothing. |
| `DiscardedMetadataTest`: discarded drops, reused ids and second vouches (one expected to fail); `OutdatedDirectoryTest.collectionCreatedAfterAVouch...` | `DependencyTest.copyOfTheMetadataShowsALostDrop`; `lossWithoutATraceIsWholeAndItsDirectoriesStayOut` |
| Its two of a discarded change's catalog fence (one expected to fail) | `DependencyTest.coordinatorShardShowsALostSchemaChangeThatNoCopyHas` |
| Its discarded additions and removal (two expected to fail) | `recoveryNeverDiscardsAnAdditionForAnEmptyDisk` |
| Its `silentNodeIsReplacedAfterAVouch`; `vouchForAnIntactDiskResumesTransactionsWhileAShardIsSilent` | `expelledNodeNeverReturnsAndIsReplaced`; `refusedRecoveryResumesTheShardsThatServed`, since a shard without a majority now refuses the recovery |
| `DivergenceTest`: four tests of term skips and second vouches (one expected to fail); `SelfHealingTest.eachVouchContinues...` | `DependencyTest.prepareShowsALostTerm`, `metadataChangeShowsALostTerm`; `olderImageOfASurvivorTakesTheEpochAndCatchesUp`. The other two use an expulsion. |
| Vouches for empty disks in `DiskRecoveryTest`, `OperatorMistakeTest` and `DeadNodeRecoveryTest` | `SalvageTest.restoredBackupHasAllCommitsOfTheOnlyReplicaThatIsNotEmpty`, `lastNodeServesOnlyBackups` |
| Three vouches for an older copy in `OutdatedDirectoryTest` | Its `electedOlderCopyStaysStoppedUntilASalvage`, `salvageOfAnOlderCopyKeepsTheShardThatHasMoved` |
| `DelayedChangeTest.delayedVouch...` | Its `delayedRecoveryDoesNotActOnALaterFailure` |
| `LargeTermTest.vouchIsRefusedOnceTheTermsAreExhausted`; `LocalUpgradeIdTest` | Deleted with their code |
| `OutdatedDirectoryTest.rebootedClusterResumesWithoutItsDrainedNodes` | `...OnceItsSilentDrainedNodesAreExpelled`. It contradicted `imagesOfAllReplicasFromADrain...`, which now passes. |

Three expected failures asked for what no system can detect, so their replacements are weaker:

| Was | Why it cannot pass | Is |
|---|---|---|
| `olderCopyWithItsOldFileServesNothing...`, `removedFoundersWithTheirOldFileServeNothing...` | Their disks, files and messages equal those of an ordinary reboot. | Each asserts a lower membership version than clients have seen, and `HistoryChangeTest` that such a node gets no request. |
| `LegacyConfirmationTest.foreignDirectoryWithTheUpgradeIdWaits` | Data of 0.1.0 names no cluster. | A limit in the upgrade guide |

## Requests that overlap a recovery

Three of 4,000 new seeds ended with a drain or a removal that no node could complete. For about 400 ms after a recovery the metadata still listed the expelled node as active, so the check for
enough remaining nodes counted it. An operator's change now removes the expelled nodes first. The same traces showed a copy of the request on another node waiting 20 s, and then saying
"nothing was changed" of a recovery that had succeeded. It now ends with that epoch.
