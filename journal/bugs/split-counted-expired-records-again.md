# A split counted the shard's expired records again

`growth6-3`, found by a tester of growth.

**Symptom.** `deleted_count` went from 100 to 300 after two splits.

**Cause.** A child inherited its parent's count, and the status adds all shards up.

**Fix.** A child sets its counts to 0 in its first term. Counts that are already too high stay so until their policy is removed.

**Test.** `ReferencedRowExpiryTest.splitCountsNoDeletionAgain`.

**Cost.** None.
