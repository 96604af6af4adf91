# An addition accepted another index of its name

**Name:** `transactions6-8`. **Found by** a tester of transactions.

**Symptom.** The addition of a unique index that the data violated succeeded, once a plain index had taken its name.

**Cause.** `PendingIndexes` followed the name alone.

**Fix.** It requires the requested definition, and then follows that definition or the index's id, which survives the rename of a column. Any other index gives `CHANGE_UNDONE`.

**Test.** `UniqueIndexTest.resendOfAnUndoneAdditionIgnoresAnotherIndexOfItsName` and `waitingAdditionIgnoresAnotherIndexOfItsName`.
