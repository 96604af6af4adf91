# Expiry stored an abort for each referenced row in every pass

`archive6-6`, found by a tester of the archive.

**Symptom.** 5,000 expired rows that a foreign key kept produced 40,000 outcomes in 30 s, on an idle cluster.

**Cause.** After a page aborted, each row got a transaction with a new id, whose abort was stored.

**Fix.** The abort of a deletion is not stored. After a page of a referenced table aborts, one read-only transaction looks its children up, and only the other rows are deleted.

After a search has kept a row, the next page starts with its search, and so locks no row in vain.

**Tests.** `ReferencedRowExpiryTest.rowsThatWaitForTheirChildrenStoreNoOutcomes` and `pagesOfRowsThatWaitForTheirChildrenAreNotLockedAgain`.

**Cost.** One lookup for each waiting row in each pass. **Open:** that delays the other rows. Beside 200,000 waiting rows, on one node with two row shards and four shared cores, new rows with `--after 0s` went after 11 to 25 s in place of 10 s.
Before the searches came first it was 18 to 24 s, so that change did not measurably help. Skipping rows that were kept in the last pass would delay them instead, once their children are gone.
