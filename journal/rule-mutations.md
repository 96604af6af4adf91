# Do the tests notice a broken rule?

## Problem

A passing fault test proves little if it would also pass on a wrong system. Most clauses of
[R1 to R19](../docs/internals/protocol.md) matter only in one order of events, which a test can miss without showing it.

## Method

Each of 112 mutations changes one class so that it violates one clause. The class is compiled alone, in a copy of the
tree, and put ahead of the real one on the class path. The tests of its module run first, then those of the modules that use it,
then the simulator's, up to the first failure. The unmutated copy passes. Process-level tests were not used.
No mutation was ever committed. The tests of a vouch have since [been replaced](cluster-recover.md#replaced-tests-and-scripts).

## Results

Twelve mutations passed every test. Each now has a test, marked *(added)* below. None exposed a defect in the
product: the code had the clause, and only its test was missing. They fall into three groups:

- **A second defence hides the first.** A reply to an earlier request or term needs a replay at the one moment when the
  same participant owes a reply. A vote from a restarted peer is easy to miss with three voters, where it usually ends the election at once.
- **The wrong answer is a status, not data.** RETRY in place of UNKNOWN, or ABORTED or EXPIRED a few milliseconds before they are
  durable, leaves every stored value right.
- **Nothing produces the input.** No test wrote an unknown format version, or overflowed an add under an exclusive lock.

Three more were caught only by luck, and also got a test of their own. Two failed a randomized backup test. The third shifted the
timing enough to fail a scripted test with a 10 ms timeout, as did a fourth that its own test also catches. That showed the timeout to be too
tight for what the test checks, since any change of timing could fail it. So a failure was counted only after reading which test failed and why.

The whole set was run again after the speed work on the coordinator, the participants and Raft, and every mutation still fails a test. That run
found one more test that unrelated mutations failed: it allowed 1.5 s for a resend whose backoff had grown to 1.6 s. It now waits for the resend itself.

The table names the first test that failed, which is not always the one written for the clause. What it cannot show is a
clause that both the code and the mutations omit; the randomized simulator is the check for that.

| Rule | Mutation | Class | First failing test |
|---|---|---|---|
| R1 | Reply and send commits before the decision is durable | `DecisionLog` | `InDoubtTest.presumedAbortOfAForgottenCommitUndoesNothing` |
| R1 | Ignore a stored outcome when a request starts | `Coordinator` | `ForwardingTest.lostReplyIsRepeatedAndTheWriteAppliesOnce` |
| R1 | Commit an id that expired while it ran | `Transaction` | `ExpiryTest.idThatExpiresWhileItRunsDoesNotCommit` |
| R1 | Take a response of an earlier term for the attempt with the same sequence number | `TransactionTable` | `ReplayedMessageTest.voteForAnEarlierTermDoesNotCountForTheSameSequenceNumber` (added) |
| R2 | A wound aborts a proposed commit | `Attempt` | `InDoubtTest.proposedCommitIsAbortedByNoTimeoutDeadlockInquiryOrClient` |
| R2 | Answer inquiries as soon as the commit is proposed | `Transaction` | `InDoubtTest.proposedCommitIsAbortedByNoTimeoutDeadlockInquiryOrClient` |
| R2 | A deposed leader replies RETRY, not UNKNOWN | `Coordinator` | `InDoubtTest.commitRecordThatNoFollowerReceivedIsVoidAfterAPause` |
| R2 | A gateway that has sent the request replies RETRY, not UNKNOWN | `Forwarder` | `OutcomeTest.gatewayThatLosesTheCoordinatorRepliesUnknown` (added) |
| R2 | A participant aborts a prepared attempt when it refuses a request | `ParticipantServer` | `IntentRecoveryTest.refusedRepetitionOfAPrepareKeepsTheFirstIntent` |
| R2 | A participant drops a prepared attempt of an old term | `AttemptTable` | `ParticipantProtocolTest.newCoordinatorTermDropsUnpreparedAttemptsAndAsksAboutPreparedOnes` |
| R3 | Presume abort for an attempt of a later term | `Coordinator` | `StaleLeaderTest.staleCoordinatorPresumesNoAbortOfALaterTerm` |
| R3 | Presume abort without loading the commit records | `Coordinator` | `InDoubtTest.presumedAbortOfAForgottenCommitUndoesNothing` |
| R3 | Serve before an entry of the own term is applied | `Leader` | `ElectionTest.leaderWithAStalledDiskHandsOver` |
| R4 | Never resend a commit | `CommitDelivery` | `InDoubtTest.presumedAbortOfAForgottenCommitUndoesNothing` |
| R4 | Forget a commit at the first acknowledgement | `CommitDelivery` | `InDoubtTest.commitIsResentThroughEveryErrorExpiryAndFailover` |
| R4 | A row leader acknowledges an unknown prepare without ReadIndex | `RowParticipant` | `ParticipantProtocolTest.commitThatWasNotDurableIsAppliedByTheNextLeader` |
| R4 | A row leader acknowledges before the commit is durable | `RowParticipant` | `ParticipantProtocolTest.commitThatWasNotDurableIsAppliedByTheNextLeader` |
| R4 | Acknowledge a document commit on a CAS conflict | `IntentProtocol` | `IntentRecoveryTest.commitIsNotAcknowledgedOnAConflict` (added) |
| R5 | Keep unprepared attempts of an old term | `AttemptTable` | `ParticipantProtocolTest.newCoordinatorTermDropsUnpreparedAttemptsAndAsksAboutPreparedOnes` |
| R5 | Accept new work from an old term | `ParticipantServer` | `ParticipantProtocolTest.newCoordinatorTermDropsUnpreparedAttemptsAndAsksAboutPreparedOnes` |
| R5 | Never ask about a lingering attempt | `AttemptTable` | `ParticipantProtocolTest.preparedAttemptIsNeverDecidedByTheParticipant` |
| R6 | Commit a row prepare whatever its token | `RowParticipant` | `ParticipantProtocolTest.prepareAndCommitReplayedAfterTheCommitApplyNothing` |
| R6 | Commit a known intent whatever its version | `IntentProtocol` | `IntentRecoveryTest.commitRemovesAPrepareThatWasReplayedAfterIt` |
| R6 | Commit a stored intent whatever its version | `IntentProtocol` | `IntentRecoveryTest.successorDoesNotCommitAPrepareThatWasReplayedAfterTheCommit` (added) |
| R6 | A duplicate prepare rewrites the intent | `IntentProtocol` | `IntentRecoveryTest.successorRepeatsAVoteWithoutRewritingTheIntent` |
| R6 | Run a repeated request again | `ParticipantServer` | `ParticipantProtocolTest.repeatedStepAppliesOnce` |
| R6 | Accept the reply to an earlier request | `Attempt` | `ReplayedMessageTest.replyToAnEarlierStepDoesNotCountAsAVote` (added) |
| R7 | A deletion resets the version | `ReplicatedDocumentStore` | `RemoteDocumentStoreTest.leaderWithoutAQuorumAnswersNoLinearizableGetAndNoWrite` |
| R7 | A new leader keeps the epoch | `ReplicatedDocumentStore` | `RemoteDocumentStoreTest.versionOfALostWriteIsNotAssignedAgain` |
| R8 | A linearizable get skips ReadIndex | `ReplicatedDocumentStore` | `RemoteDocumentStoreTest.leaderWithoutAQuorumAnswersNoLinearizableGetAndNoWrite` |
| R8 | A CAS succeeds before it is durable | `ReplicatedDocumentStore` | `RemoteDocumentStoreTest.attachmentSurvivesFailoverBesideTheUnchangedBody` |
| R8 | A commit acknowledgement rests on a stale get | `IntentProtocol` | `IntentRecoveryTest.commitIsNotAcknowledgedOnAStaleRead` |
| R8 | A repeated vote rests on a stale get | `IntentProtocol` | `IntentRecoveryTest.repeatedVoteDoesNotRestOnAStaleIntent` |
| R8 | A presumed abort clears whichever intent is there | `IntentProtocol` | `IntentRecoveryTest.presumedAbortOfAForgottenCommitTouchesNoLaterIntent` |
| R8 | A reader ignores an inherited intent | `CommandExecution` | `IntentRecoveryTest.presumedAbortOfAForgottenCommitTouchesNoLaterIntent` |
| R8 | Intents on different base versions compare equal | `Intent` | `IntentRecoveryTest.prepareDoesNotClaimAnIntentThatRestsOnAnotherVersion` |
| R9 | Check no document size | `Draft` | `ReplicatedDocumentStoreTest.sizeLimitIsExactWithoutReadingTheBody` |
| R9 | Vote for an edit without checking its path | `CommandExecution` | `DocumentOperationsTest.rejectionNamesTheOperationAndPreparesNothing` |
| R9 | Check no overflow of an exclusive add | `RowEvaluator` | `RowOperationTest.writesAreRejectedByTheStateOfTheRow` (added) |
| R9 | Check no bounds of a written row | `RowEvaluator` | `RowOperationTest.writesAreRejectedByTheStateOfTheRow` |
| R10 | Shared and escrow locks are compatible | `LockMode` | `LockTableTest.readersAndAddersAlternateInGroups` |
| R10 | Reserve the net sum, not the lowest running sum | `EscrowColumn` | `EscrowTest.randomAddsNeverOversellAndNeverRejectStockThatIsThere` |
| R10 | Grant an add that depends on other pending adds | `EscrowColumn` | `EscrowTest.waitingAddSeesADeletionThatPrecedesIt` |
| R10 | Reject an add that depends on other pending adds | `EscrowColumn` | `EscrowTest.waitingAddSeesADeletionThatPrecedesIt` |
| R10 | A write takes no intention lock | `RequestExecution` | `RowOperationTest.rowsOfADroppedTableAreDeletedAfterItsLastCommit` |
| R10 | A document write takes a shared lock | `CommandExecution` | `IntentRecoveryTest.waiterPreparesBeforeTheHoldersCommitIsDurable` |
| R11 | A prepare record omits read locks | `PrepareRecord` | `ParticipantProtocolTest.newLeaderRestoresTheReadLocksOfAPreparedAttempt` |
| R11 | A new leader restores no escrow reservation | `PrepareRecord` | `EscrowTest.lowestRunningSumStaysReservedAcrossFailover` |
| R11 | Accept any lock token for a known attempt | `ParticipantServer` | `ParticipantProtocolTest.replayedReadDoesNotPassForALostLock` |
| R11 | Accept a follow-up for an unknown attempt | `ParticipantServer` | `ReplayedMessageTest.writeAfterTheKeyWasDeletedAndRecreatedFails` |
| R11 | Lock tokens omit the term | `ParticipantServer` | `ParticipantProtocolTest.replayedReadDoesNotPassForALostLock` |
| R11 | Lock tokens omit the grant number | `ParticipantServer` | `ParticipantProtocolTest.prepareAndCommitReplayedAfterTheCommitApplyNothing` |
| R12 | A row shard confirms without ReadIndex | `RowParticipant` | `ParticipantProtocolTest.staleLeaderNeitherVotesConfirmsNorAcknowledges` |
| R12 | A document participant confirms without comparing versions | `DocumentParticipant` | `IntentRecoveryTest.readBesideAPreparedWriteIsConfirmedByItsOwnVersion` |
| R12 | A document participant confirms on a stale get | `DocumentParticipant` | `IntentRecoveryTest.staleReadIsNeitherConfirmedNorPrepared` |
| R12 | Confirm only before the decision, not in each step | `Attempt` | `IsolationTest.stepAfterALostWriteLockShowsNoHalfOfAnotherTransaction` |
| R12 | Report a rejection unconfirmed | `Attempt` | `StaleLeaderTest.rejectionAtAStaleLeaderAbortsNothing` |
| R12 | A successful write in a step is not a read | `Attempt` | `IsolationTest.stepAfterALostWriteLockShowsNoHalfOfAnotherTransaction` |
| R12 | Release the lock of a rejected add before it is confirmed | `EscrowAdd` | `EscrowTest.randomAddsNeverOversellAndNeverRejectStockThatIsThere` |
| R12 | ReadIndex accepts a round that began earlier | `ReadIndexQueue` | `ReplicationTest.concurrentReadsShareOneRoundAndCompleteInOrder` |
| R13 | Confirm nothing after the votes | `Attempt` | `IsolationTest.readWhoseLockIsLostBeforeTheLastVoteIsRepeated` |
| R13 | An intent covers the other documents read on its shard | `DocumentParticipant` | `IntentRecoveryTest.readBesideAPreparedWriteIsConfirmedByItsOwnVersion` |
| R13 | A read-only participant confirms early, in parallel with the prepares | `Attempt` | `IsolationTest.readWhoseLockIsLostBeforeTheLastVoteIsRepeated` |
| R14 | A lease never expires | `InteractiveTransaction` | `OutcomeTest.expiredLeaseFreesTheLocksAndLogsNothing` |
| R14 | Apply a repeated step again | `InteractiveTransaction` | `OutcomeTest.repeatedStepAppliesOnceAndAGapIsInvalid` |
| R14 | Accept a gap in the step numbers | `InteractiveTransaction` | `OutcomeTest.repeatedStepAppliesOnceAndAGapIsInvalid` |
| R14 | A begin supersedes a committing attempt | `Coordinator` | `OutcomeTest.beginDoesNotSupersedeAnAttemptThatIsCommitting` (added) |
| R14 | Reply RETRY for a handle of a later term | `Coordinator` | `StaleLeaderTest.staleCoordinatorDoesNotRefuseACommittedHandleOfALaterTerm` (added) |
| R14 | Another attempt's outcome is not marked duplicate | `Outcome` | `ReplayedMessageTest.delayedCommitAndRollbackOfASupersededHandleDoNotAffectTheNext` |
| R15 | Ignore the fingerprint | `Outcome` | `OutcomeTest.concurrentDuplicatesJoinAndADifferentRequestConflicts` |
| R15 | The fingerprint depends on JSON spelling | `DocumentBinder` | `DocumentOperationsTest.fingerprintInputIgnoresSpellingAndNothingElse` |
| R15 | A concurrent duplicate supersedes instead of joining | `OneShotTransaction` | `OutcomeTest.concurrentDuplicatesJoinAndADifferentRequestConflicts` |
| R15 | Reply UNDECIDED without ReadIndex | `Coordinator` | `StaleLeaderTest.staleCoordinatorDoesNotCallACommittedIdUndecided` |
| R15 | Repeat an outcome that is not yet durable | `Coordinator` | `InDoubtTest.proposedCommitIsAbortedByNoTimeoutDeadlockInquiryOrClient` |
| R16 | Reply ABORTED before it is logged | `Transaction` | `OutcomeTest.noRequestHearsOfAnOutcomeBeforeItIsLogged` |
| R16 | Resolve an unseen id without logging | `Coordinator` | `InDoubtTest.commitRecordThatNoFollowerReceivedIsVoidAfterAPause` |
| R16 | Resolve a running id before its abort is logged | `Coordinator` | `OutcomeTest.noRequestHearsOfAnOutcomeBeforeItIsLogged` (added) |
| R16 | Log a retryable refusal as an outcome | `OneShotTransaction` | `ReplayedMessageTest.delayedAbortAndVoteOfAnEarlierAttemptDoNotAffectTheNext` |
| R17 | Run an expired id again | `Retention` | `InDoubtTest.commitIsResentThroughEveryErrorExpiryAndFailover` |
| R17 | The watermark follows the clock backward | `Retention` | `ExpiryTest.expiredIdNeverRunsAgainWhateverTheClocksSay` |
| R17 | The watermark follows a forward jump of the clock | `Retention` | `ExpiryTest.clockThatJumpsForwardExpiresNoRecentId` |
| R17 | The watermark is not replicated | `Retention` | `ExpiryTest.expiredIdNeverRunsAgainWhateverTheClocksSay` |
| R17 | Reply EXPIRED before the watermark is durable | `Coordinator` | `ExpiryTest.idIsNotCalledExpiredBeforeTheWatermarkIsLogged` (added) |
| R17 | Expiry also deletes ids without a time | `Retention` | `ExpiryTest.expiredIdNeverRunsAgainWhateverTheClocksSay` |
| R18 | Skip the probe after a start | `DiskRecovery` | `DiskRecoveryTest.replicaBelowItsFloorRefusesAStaleCandidate` |
| R18 | One answer ends the probe | `DiskRecovery` | `DiskRecoveryTest.voteInFlightIsDiscardedOnceItsSenderHasProbed` |
| R18 | Accept an answer to an earlier probe | `DiskRecovery` | `DiskRecoveryTest.probeRepliesToAnEarlierStartAreIgnored` |
| R18 | Acknowledge entries while probing | `RaftReplica` | `DiskRecoveryTest.groupWithADeadAndARebootedReplicaWaitsUntilAnOperatorVouches` |
| R18 | Keep the acknowledgements of a restarted peer | `Leader` | `DiskRecoveryTest.acknowledgementInFlightIsDiscardedOnceItsSenderHasProbed` |
| R18 | Accept acknowledgements in flight from a restarted peer | `Replicator` | `DiskRecoveryTest.acknowledgementInFlightIsDiscardedOnceItsSenderHasProbed` |
| R18 | Keep the granted vote of a restarted peer | `Candidate` | `DiskRecoveryTest.countedVoteIsDiscardedOnceItsSenderHasProbed` (added) |
| R18 | Accept a vote in flight from a restarted peer | `Candidate` | `DiskRecoveryTest.voteInFlightIsDiscardedOnceItsSenderHasProbed` |
| R18 | Vote in the adopted term | `DiskRecovery` | `DiskRecoveryTest.voteInFlightIsDiscardedOnceItsSenderHasProbed` |
| R18 | Adopt no term from the answers | `DiskRecovery` | `DiskRecoveryTest.voteInFlightIsDiscardedOnceItsSenderHasProbed` |
| R18 | Vote for a log below the floor | `DiskRecovery` | `DiskRecoveryTest.replicaBelowItsFloorRefusesAStaleCandidate` |
| R18 | Never replace the floor | `DiskRecovery` | `DiskRecoveryTest.floorIsReplacedWhenTheEntriesBehindItAreLost` |
| R18 | Probe the voters of the own, possibly old, configuration | `DiskRecovery` | `MembershipTest.deadVoterIsReplacedAndNoLaterRestartWaitsForIt` |
| R18 | Commit entries that the leader has not synced | `Leader` | `ReplicationTest.appendsArePipelinedAndSentBeforeTheLeaderHasSynced` |
| R18 | A follower acknowledges before its sync | `Follower` | `DiskRecoveryTest.replicaWithAStalledDiskNeitherAcknowledgesNorVotes` (added) |
| R18 | Grant a vote before it is synced | `RaftReplica` | `DiskRecoveryTest.replicaWithAStalledDiskNeitherAcknowledgesNorVotes` (added) |
| R18 | A joint configuration needs only the new majority | `Configuration` | `MembershipTest.jointConfigurationNeedsBothMajorities` |
| R18 | The witness accepts an older disk | `SyncedState` | `DiskRecoveryTest.damagedReplicaAndStaleReplicaElectNobody` |
| R19 | Ignore the checksum of a frame | `FrameHeader` | `LogCrashTest.recoversEverythingThatWasReportedSynced` |
| R19 | Ignore the checksum of a record | `LogRecord` | `LogDamageTest.haltsRatherThanServeAnEntryThatWasDamagedAfterStartUp` |
| R19 | Truncate the log at damaged synced data | `LogRecovery` | `LogDamageTest.reportsAMissingMiddleSegment` |
| R19 | Refuse to start after a torn tail | `LogRecovery` | `LogCrashTest.recoversEverythingThatWasReportedSynced` |
| R19 | Report a frame synced without fsync | `LogWriter` | `DiskRecoveryTest.probeRepliesToAnEarlierStartAreIgnored` |
| R19 | Continue after a failed fsync | `LogWriter` | `SharedLogTest.haltsAfterAFailedSyncWithoutReportingIt` |
| R19 | Ignore the log's format version | `LogIdentity` | `LogDamageTest.refusesAnUnknownFormatVersion` (added) |
| R19 | Ignore a checkpoint's format version | `CheckpointHeader` | `CheckpointHeaderTest.refusesAnUnknownFormatVersion` (added) |
| R19 | Ignore a snapshot chunk's checksum | `SnapshotChunk` | `SnapshotTest.damagedChunkIsRefused` |
| R19 | Store a checkpoint with the previous applied index | `CheckpointTask` | `ReplicatedStoreModelTest.storeMatchesSortedMap` |
| R24 | Do not recognize a request id | `Administration` | `DelayedChangeTest.dropWithATokenAppliesOnceAndNeverLate` |
| R24 | Apply a change that a later one overtook | `Administration` | `DelayedChangeTest.delayedDrainLeavesANodeThatWasReturnedToService` |
| R24 | Accept a token that is older than the change log | `Administration` | `DelayedChangeTest.changeOlderThanTheLogIsNotApplied` |
| R24 | Let a delayed vouch cover a later start | `Administration` | `DelayedChangeTest.delayedVouchDoesNotCoverALaterStart` |
| R24 | Decide a one-shot transaction below the fence | `OneShotTransaction` | `SchemaChangeTest.preparedOneShotRunsAgainOnTheRecreatedStore` |
| R24 | Continue an attempt whose table was dropped | `CatalogFence` | `SchemaChangeTest.stepAfterItsStoreWasRecreatedEndsTheAttempt` |
| R24 | Continue an attempt whose table was altered | `Catalog` | `SchemaChangeTest.attemptThatUsedTheOldBoundsCannotCommit` |
| R24 | Import no outcomes | `ImportCommand` | `BackupCommandsTest.resentIdIsADuplicateAfterEachImportWhateverTheTableIds` |
| R24 | Compare an imported fingerprint under the new table ids only | `Gateway` | The same |
| R24 | Export the ids of an earlier import | `OutcomeFiles` | The same |
| R24 | Import no watermark | `OutcomeImporter` | `BackupCommandsTest.idThatHadExpiredStaysExpiredAfterAnImport` |
| R25 | Commit when the body returns, whatever failed in it | `TransactionRunner` | `TransactionRunnerTest.invalidCommitIsNotFollowedByAnEmptyOne` |
| R25 | A successful step clears an earlier failure | `client.Transaction` | `TransactionRunnerTest.invalidStepThatTheBodyCatchesPreventsTheImplicitCommit` |
| R25 | A step that throws before it is sent is no failure | `client.Transaction` | `TransactionRunnerTest.stepThatThrowsBeforeItIsSentPreventsTheImplicitCommit` |
| R20 | Do not compare the directory with the file | `LineageFile` | `OperatorMistakeTest.nodeRefusesTheDirectoryOfAnotherCluster` |
| R20 | Do not compare the node's id | `LineageFile` | `OperatorMistakeTest.nodeRefusesACopy…` |
| R20 | Admit a peer with other requirements | `PeerAdmission` | `SystemRuntimeTest.peersWithDifferentRequirements…` |
| R20 | Use the cluster id as the founding id | `NodeIdentity` | `OperatorMistakeTest.peersRefuseADirectoryFromAnotherFounding…` |
| R20 | Do not record the backup | `LineageFile` | `OperatorMistakeTest.clusterIsNotFoundedUntil…` |
| R20 | Let a restored directory join any cluster | `Lineage` | `OperatorMistakeTest.peersRefuseAMachineThatAloneWasRestored` |
| R20 | Take the lineage of a single peer | `NodeIdentity` | `OperatorMistakeTest.emptyDirectoryDoesNotFollow…` |
| R20 | Treat a legacy directory as empty | `LineageFile` | `ClusterIdentityTest.directoryWithALogAndNoClusterIdentityIsLegacy…` |
| R20 | Let a legacy directory join after the upgrade | `Lineage` | `ClusterIdentityTest.legacyDirectoryJoinsOnly…` |
| R20 | Do not check a legacy directory's metadata | `LineageFile` | `ClusterIdentityTest.legacyDirectoryOfAnotherCluster…` |
| R21 | Found without a request | `NodeIdentity` | `OperatorMistakeTest.clusterOfEmptyDirectories…` |
| R21 | Keep the request after the founding | `FoundingRequest` | `OperatorMistakeTest.clusterOfEmptyDirectories…` |
| R21 | Found without the other founders | `NodeIdentity` | `OperatorMistakeTest.clusterIsNotFoundedUntil…` |
| R21 | Take a recorded shard for new | `Topology` | `OperatorMistakeTest.shardWithAMajorityOfEmptyReplicas…` |
| R21 | Serve without recording the shard | `ShardCreations` | `OperatorMistakeTest.shardWithAMajorityOfEmptyReplicas…` |
| R21 | Take the metadata shard for new despite the cluster version. This survived while the test read the status, which hides a rival with a lower term; it now counts elections. | `Topology` | `OperatorMistakeTest.evacuatedFounders…` |
| R23 | Take the retention from the node's file | `Topology` | `OperatorMistakeTest.retentionInTheLeadersFile…` |
| R23 | Record a minority's retention | `SharedSettings` | `OperatorMistakeTest.newClusterTakesTheRetention…` |
| R21 | Set a floor although a majority is empty | `DiskRecovery` | `DiskRecoveryTest.groupWhoseDisksAreAllEmptyIsNotFoundedAgain` |
| R21 | An empty replica that an operator vouches for takes no floor | `DiskRecovery` | `DiskRecoveryTest.majorityOfEmptyReplicasServesNothingUntilAnOperatorAcceptsTheSurvivor` (strengthened) |
| R22 | Accept an earlier incarnation | `ReplicaState` | `IncarnationTest.formerHostAndStaleReplicaElectNobody` |
| R22 | Forget the accepted numbers at a restart | `HardState` | `IncarnationTest.acceptedIncarnationSurvivesARestartOfTheVoter` |
| R22 | Answer a probe before its number is synced | `ProbeResponder` | `IncarnationTest.probeIsAnsweredOnlyOnceItsIncarnationIsDurable` |
| R22 | Recover without learning the peers' numbers | `DiskRecovery` | `IncarnationTest.voterWithAnEmptyDiskLearnsTheIncarnationsFromAnyPeer` |
| R22 | Ignore the numbers in a configuration entry | `ReplicaState` | `IncarnationTest.voterThatJoinedAfterTheMoveRefusesTheFormerHost` |
| R22 | Trust a learner's witness | `DiskRecovery` | `IncarnationTest.learnerProbesDespiteItsSyncMarker` |
| R22 | Do not probe after a refusal | `DiskRecovery` | `IncarnationTest.formerHostAndStaleReplicaElectNobody` |
| R22 | Give the witness the number below the floor | `ReplicaState` | `IncarnationTest.syncMarkerDoesNotResumeAnIncarnationBelowItsFloor` |
| R22 | Trust a witness on a disk | `SharedMemoryWitness` | `SharedMemorySyncMarkerTest.directoryOnADiskProvesNothing` |
| R22 | Keep a proposed number that was too low | `DiskRecovery` | None, and none can: its first message is refused, and it probes again |

## Known kinds of fault

Each of these has a test that forces its order of events. Those in `io.twofold.simulator.scripted` run on the production
assembly, for rows and for both placements of the document participant wherever the case applies.

| Fault | Test |
|---|---|
| An abort overtakes its prepare | `ReplayedMessageTest.prepareThatItsAbortOvertook…` |
| An aborted attempt is replayed after a checkpoint and restart | `ReplayedMessageTest.abortedAttemptReplayed…` |
| A prepare and its commit reach one shard again | `ReplayedMessageTest.prepareAndCommitReplayed…` |
| A message of an earlier attempt arrives during the next | `ReplayedMessageTest.delayedAbortAndVote…`, `delayedCommitAndRollback…` |
| The coordinator pauses 20 s with its decision in flight | `InDoubtTest.commitRecordThat…` |
| A reader hears "aborted" about a forgotten commit | `InDoubtTest.readerThatStalls…`, `presumedAbortOfAForgottenCommit…` |
| A commit is answered with errors | `InDoubtTest.commitIsResentThrough…` |
| The reply to a single-shard write is lost | `OutcomeTest.singleShardWrite…` |
| A resend follows the restart of a shard that was only read | `OutcomeTest.resendAfterTheReadShard…` |
| A CAS arrives after a deletion and re-creation | `ReplayedMessageTest.delayedCompareAndSet…`, `writeAfterTheKeyWasDeleted…` |
| Write skew on absent keys | `IsolationTest.onlyOneOfTwoTransactions…` |
| A restart drops a prepared attempt's locks | `IsolationTest.lockOfAPreparedAttempt…` |
| Delayed heartbeat replies confirm a deposed leader | `StaleLeaderTest`, `ReplicationTest.delayedHeartbeatReplies…` |
| Thousands queue on one key | `LockQueueTest.thousandsOfWaiters…` |
| Waiters block the holder's commit | `LockQueueTest.commitOfAPreparedHolder…` |
| One replica loses power after an acknowledgement | `ReplicationTest.singleReplicaKeeps…` |
| A crash separates an apply from its index | `ReplicatedStoreTest.appendAppliesOnce…` |
| A later log block persists and an earlier one does not | `LogCrashTest` (seeded, by sector), `LogDamageTest` |
| A replica with an old or empty disk meets a stale one | `DiskRecoveryTest.damagedReplicaAndStaleReplica…` |
