# Copies of an HTTP body exhausted a small heap

Entry: `recheck8-heap-2`. Found by a tester of the fix for [`limits5-2`](large-row-transactions-exhaust-a-small-heap.md).

**Symptom.** Three nodes had all roles and 384 MiB. Four HTTP clients put and read 31.5 MiB, without a fault. A node ended with `OutOfMemoryError` in 2 of 2 runs, after 64 and 73 s.

**Cause.** Three arrays were outside every budget. `JsonInput` decoded the whole body to a `char[]` of 63 MiB. `HttpConnection` collected the body in a doubling array of up to twice its size.
The reused message of each coordinator shard's `ParticipantLinks` retained its last request.

**Fix.** `JsonInput` keeps offsets into the body's bytes, and decodes a large body through a reader. `HttpConnection` collects small blocks. `ParticipantLinks` clears the message after each send.

**Measurements.** With the first two changes, one run of 100 s passed, with at most 273 MiB in use after a full collection. That does not show that 384 MiB always suffice, so `limits5-2` stays open.

**Tests.** `LargeJsonInputTest` and `ParticipantLinksTest`. The memory use of `HttpConnection` has no test of its own.

**Cost.** The parser makes two more passes over a body, to validate it and to convert offsets. Their time was not measured.
