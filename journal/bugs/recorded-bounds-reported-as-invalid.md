# A change of bounds that applied was answered INVALID

`feed-7`, found by a tester of the feed.

**How it showed.** A column was renamed during the second scan of its new bound. The reply was INVALID with UNKNOWN_COLUMN, and the bound stayed.

**Cause.** The scan follows the column by name. After a change is recorded, `RecordedChanges` turned only RETRY into UNKNOWN.

**Fix.** It does so for INVALID too, unless the code says that the change was undone. The metadata leader finishes the check, as after any UNKNOWN. The Java client's resend
then misses the old name, so the client keeps UNKNOWN if an earlier send is in doubt.

**Tests.** `SchemaChangeTest.renameDuringTheSecondScanDoesNotMakeRecordedBoundsInvalid` and `ChangeCallTest.resendThatMissesItsColumnDoesNotDenyAnEarlierSend`.

**Cost.** The caller must read the schema to learn how the change ended.
