# Results copied the defaults of added columns into each row

Entry: `recheck9-resend-1`. Found by a tester of [the stored form of results](decoded-results-exhausted-the-heap.md), which caused it. No release has it.

**Symptom.** A table of small rows had gained 20 columns with defaults of 1,000 bytes, and lost another. One batch of 400 snapshot scans ended a coordinator node with `OutOfMemoryError`.

**Cause.** Erasing a dropped column encoded the row again with all defaults, so a few reserved bytes became 20 KB.

**Fix.** It encodes only the columns that the stored row has.

**Test.** `ResultMemoryTest.rowsBesideADroppedColumnRetainNoCopyOfADefault`.

**Cost.** None.
