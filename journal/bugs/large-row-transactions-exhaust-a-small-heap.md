# Large row transactions exhaust a small heap

Entry: `limits5-2`. Found by a tester of the size limits. **Open:** there are fewer copies, but still no bound.

**Symptom.** Four clients each put 32 MiB of rows into one partition of the built-in store. Row nodes with 384 MiB ended with `OutOfMemoryError` after 15 to 80 s:
in 3 of 3 runs in which a row node was paused or killed, and in the one run without a fault.

**Cause.** Such a transaction is one log entry and one prepare record of 32 MiB, and no common budget covers their copies. The heap dumps had 10 or 11:
in the log reader, the log writer, the entry cache, the peer queues, `FragmentAssembler` and the checkpoint writer.

**Partial fix.**

- A node reads one log record above 8 MiB at a time, until its callback has run. Smaller reads do not wait.
- A checkpoint streams a value above 16 MiB into its file, and so holds it once instead of three times.
- The log writer frees a frame above 16 MiB after its sync, instead of at the next frame.

Before, a node ended within 52 s without a fault. After, three runs of 90 s passed, two of them with pauses.

**What remains.** No budget covers these together: an incomplete message from each peer, the record and the entry of a log read, entries that were read and wait to be applied,
the log writer's frame, a value in each of three checkpoint writers, and a leader's prepare record, batch and entry. A participant counts rows by length, not by heap regions.

**Tests.** `EntryReaderTest.holdsOneLargeEntryUntilItsCallbackHasRun` and `SstBuilderTest.valueOfALargestTransactionIsNotBuffered`.
`EntryReaderTest.readAllocatesALargeEntryOnce` shows one remaining copy, and is expected to fail.

**Cost.** Large entries are read in sequence, in a replay too. A value above 16 MiB stays uncompressed on disk until a compaction. Neither was measured.
