# The keys of a compound index had no size limit

Found by a tester of MongoDB, as a lead.

**Symptom.** Not observed. By reading, 5,000 array elements beside a string of 1 MB committed, and would give MongoDB 5 GB of keys to flush.

**Cause.** The key of each element repeats the index's other values, and only wildcard indexes had a limit.

**Fix.** `StructureRules.requireBoundedKeys` rejects a body whose repeated values exceed 32 MiB in one index.

**Tests.** `DeferredWritesTest.documentWhoseCompoundKeysRepeatTooMuchIsRejectedBeforeTheVote`.

**Cost.** Such a write aborts even if the server's cache could hold it.
