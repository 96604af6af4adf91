# Open bugs in the clients, the MongoDB connector and the dashboard

Testers found these bugs on real processes. Each test below is marked `@ExpectedToFail`, and accepts only a failure of the bug's own assertion,
as in [the core](open-in-the-core.md).

| Entry | Test | Symptom in the test |
|---|---|---|
| `clients-5` | `ConnectivityTest.callIsAnsweredIfAnAdvertisedHostHasAnUnderscore` | A transaction has no reply after 4 s. |
| `leads-6` | `ConnectivityTest.nodeListIsNotAlwaysTakenFromARemovedNode` | Every status comes from a node that leads nothing, and lacks the added node. |
| `clients-6` | `ConnectivityTest.slowUploadIsNotRestarted` | An upload of 1.5 MB at 100 KB/s is restarted. |
| `clients-7` | `LargeRowScanTest.scanWithLimitOneReturnsARow` | With a row of 1 MB on each of 36 shards, the scan is TOO_LARGE. |
| `clients-8` | `HttpBackpressureTest.parsedValuesOfABatchAreReserved` | A batch reserves under 10 bytes for each parsed value. |
| `clients-14` | `HttpBackpressureTest.everyPipelinedRequestIsAnswered` | The connection closes before 1,500 requests are answered. |
| `clients-15` | `ReplyAccountingTest.countedSizeOfARowCoversItsEncodedUuids` | A row that counts as at most 38 KB is sent as 48 KB. |
| `leads-8` | `ZeroSettingsTest.zeroIsRefusedOrLetsWritesCommit` | Four settings accept 0, and no write commits. |
| `leads-2` | `HandleCloseTest.transactionIsAbandonedAfterAnUnknownCommit` | The node receives no Abandon. |
| `leads-2` | `HandleCloseTest.snapshotIsClosedOnAnInterruptedThread` | The node receives no CloseSnapshot. |
| `leads-2` | `SchemaChangeOptionsTest.changeIsSentOnceWithoutResend` | The change is sent twice. |
| `leads-2` | `LeaseRenewalTest.stepWithAnUnknownCollectionRenewsTheLease` | With a lease of 2 s, a commit gets LEASE_EXPIRED 1.5 s after a step. |
| `operator-10` | `ExtendedYearResendTest.resendIsADuplicate` | The resend gets ID_CONFLICT. |
| `reports-10` | `MongoRestrictionsTest.refusedImportWritesNothing` | Line 1,001 is refused after line 1 was written. |
| `mongodb-6` | `MongoAvailabilityTest.unlimitedTimeoutIsRefusedOrWorks` | Reads fail with "its change stream is behind its data". |
| `reports-5` | `MongoAvailabilityTest.zstdCompressorIsRefusedOrWorks`, `snappyCompressorIsRefusedOrWorks` | Reads fail with `NoClassDefFoundError`. |
| `mongodb-7` | `MongoRestrictionsTest.symbolUnderAnIndexWithACollationIsRefusedOrFlushed` | A commit is not flushed after 2 s. |
| `reports-4` | `MongoAvailabilityTest.writeThatOutlastsTheTimeoutIsFlushedByALaterAttempt` | Three attempts of a write of 750 ms each time out after 500 ms. |
| `reports-9` | `MongoRestrictionsTest.snapshotSurvivesTheDropOfAnotherCollection` | The read gets SNAPSHOT_LOST. |
| `databases-1` | `MongoAvailabilityTest.oplogThatLacksOnlyTheSavedPositionStopsNothing` | One refusal of the saved position stops the collection. |
| `databases-4` | `MongoAvailabilityTest.serviceResumesAfterTheUserIsCreatedAgain` | The fifth call still asks for roles, while a new connection works. |
| `databases-5` | `MongoRestrictionsTest.exportOfAStoredDateWithMicrosecondsIsImported` | The import refuses the cluster's own export. |
| `databases-6` | `MongoAvailabilityTest.intentsAreScannedAfterTheIndexOfAnEarlierReleaseIsDropped` | The scan fails on its index hint. |
| `connectors-8` | `MongoAvailabilityTest.attachRefusesAWildcardIndex` | The collection is attached. |
| `dashboard-2` | `DashboardDataTest.lockOfAScanIsListed`, `lockThatRefusedAWriterIsListedAmongManyOthers` | The lock that gave a writer LOCK_TIMEOUT is not listed. |
| `dashboard-3` | `DashboardDataTest.everyWaiterForADocumentIsCounted` | Of 60 waiters, 2 are counted. |
| `dashboard-4` | `ReplyAccountingTest.abandonedTransactionIsNotCountedAsAFailure` | The traffic has a RETRY. |
| `dashboard-5` | `DashboardDataTest.databaseStaysListedWhileItsShardsHaveNoLeader`, `flushLagSurvivesARestartOfTheRowNodes` | The database is not listed; a lag of 25 s is reported as 3.7 s. |

Some tests show the cause and not the whole effect:

- `clients-8`, `clients-15` and `connectors-8`: no heap, message limit or server cache is exhausted.
- `leads-6`: the test makes the status calls of the periodic refresh itself.
- `operator-10`, `databases-5` and `databases-6`: the current code writes the data of 0.2.0.
- `reports-4` and `databases-1`: fail points replace the slow index and the new member's short oplog.

These entries have no test that is expected to fail:

- `dashboard-6` and `dashboard-7` concern the page's layout and wording, which JUnit does not render. So does the header's text in `dashboard-5`.
  The inspection has both document keys of a deadlock: `DashboardDataTest.deadlockNamesBothLongKeys` passes.
- `mongodb-4` [is fixed](attached-documents-that-json-cannot-represent.md).
