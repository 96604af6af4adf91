# A client's abort was not stored under an id of expiry's form

Found by a tester of the stores, by reading.

**Symptom.** An id such as `twofold-expiry/row-0/0123456789abcdef@TIME` could be answered ABORTED, and then commit.

**Cause.** Coordinators store no abort of a deletion by expiry, which they recognize by its id. Clients could use that form.

**Fix.** A gateway refuses a client's transaction with such an id. Lookups still work, since the feed shows these ids.

**Test.** `RecordExpiryTest.clientCannotUseTheIdOfADeletion`.

**Cost.** None for other ids.
