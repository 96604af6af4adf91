# Idle gRPC streams kept their reply buffers

Entry: `limits7-3`. Found by a tester of the limits.

**Symptom.** Clients opened streams one after another, read one document on each and stayed connected. A coordinator node of 384 MiB ended with `OutOfMemoryError`
at 715 streams with a document of 500 KB, and at 1,696 with 200 KB.

**Cause.** A stream kept its encoding buffer of up to 512 KiB, while the limit on open calls assumes 4 KiB for each.

**Fix.** It keeps at most 1 KiB between batches.

**Test.** `StreamBackpressureTest.idleStreamsRetainNoReplyBuffer`.

**Cost.** A larger batch of replies allocates its buffer again, which is two to four times its size with the growth. The time was not measured.
