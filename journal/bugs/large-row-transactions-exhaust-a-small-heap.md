# Large row transactions exhaust a small heap

Entry: `limits5-2`. Found by a tester of the size limits. **Open.**

**Symptom.** Four clients each put 32 MiB of rows into one partition of the built-in store. Row nodes with 384 MiB ended with `OutOfMemoryError` after 15 to 80 s:
in 3 of 3 runs in which a row node was paused or killed, and in the one run without a fault.

**Cause.** Such a transaction is one log entry and one prepare record of 32 MiB, and no common budget covers their copies. The heap dumps had 10 or 11:
in the log reader, the log writer, the entry cache, the peer queues, `FragmentAssembler` and the checkpoint writer.

**Test.** `EntryReaderTest.holdsOneLargeEntryUntilItsCallbackHasRun`, which is expected to fail.
