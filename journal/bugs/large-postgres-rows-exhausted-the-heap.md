# Reads of large PostgreSQL rows ran a row node out of heap

`limits5-3`, found by a tester of the limits.

**Symptom.** With a heap of 384 MiB and rows of 1 MiB, twelve concurrent scans of one partition ended a row node with `OutOfMemoryError`. So did 200 clients that each got one row at a time.

**Cause.** A statement fetched 32 rows for a scan, or 64 for a batch of gets, whatever their size. Each had three threads, and held the driver's result and the decoded rows at once.

**Fix.** For a table with text or bytes columns outside its key, the statement keeps a running total of their sizes and ends with the row that reaches 2 MiB. A scan reads the remaining keys
with further statements. The remaining gets stay queued for the next batch. The limit applies to each table of a batch, so a batch over many tables can still be large.

**Tests.** `LargeRowReadTest`. On real processes, both loads ended the node before the fix and ran for 25 s after it, in one run each.

**Cost.** One more statement for each 2 MiB. A scan of 1,000 small rows took a median of 29.5 and 33.8 ms before, and 28.7 and 37.8 ms after, in two runs each on a busy machine.
The ranges overlap, so a slowdown is possible but not established.
