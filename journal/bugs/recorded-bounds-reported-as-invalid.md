# A change of bounds that applied was answered INVALID

`feed-7`, found by a tester of the feed.

**How it showed.** A column was renamed during the second scan of its new bound. The reply was INVALID with UNKNOWN_COLUMN, and the bound stayed.

**Cause.** The scan follows the column by name. After a change is recorded, `RecordedChanges` turned only RETRY into UNKNOWN.

**Fix.** `SchemaChanger` finds the renamed column by its value index and finishes the check. Any other INVALID after the record becomes UNKNOWN, unless its code says that the
change was undone. That holds for a resend too, which the change log identifies. The Java client reports that UNKNOWN without resending.

**What failed.** Answering only the first send with UNKNOWN. The caller resent it, as documented, and got INVALID for the old name.

**Tests.** `SchemaChangeTest.renameDuringTheSecondScanDoesNotMakeRecordedBoundsInvalid` and `ChangeCallTest.resendThatMissesItsColumnDoesNotDenyAnEarlierSend`.

**Cost.** A resend that follows the rename gets UNKNOWN, and its caller must read the schema to learn how the change ended.
