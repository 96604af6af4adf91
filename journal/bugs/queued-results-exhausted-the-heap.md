# Results in queues exhausted the heap

Found by a developer, who sent each kind of expanding request to three nodes with 546 MiB.

**Symptom.** One batch of 2,000 reads of 1 MB rows ended a node with `OutOfMemoryError`. Nine batches of 10,000 resends, each with a stored result of 60 KB, ended two.
Replies of 183 MB, from rows of control characters, exhausted direct memory.

**Cause.** A loop's inbox took 128 MiB in each of two doubling buffers whatever the heap. The stored results of a resend were not reserved.
Neither were the error replies of a batch, an unread gRPC catalog, or an HTTP reply while it was encoded.

**Fix.** The inbox takes at most a 24th of the heap. The others are charged to `buffer_budget`. A resend whose results do not fit is UNKNOWN with `OVERLOADED`, never RETRY.

**Tests.** `BufferAccountingTest.storedResultsOfResendsAreReservedAndTheirRefusalIsUnknown`, `BatchLimitTest.repliesOfABatchAreReservedBeforeItRuns`, `InboxLimitTest`.

**Cost.** With a heap under 3 GiB, an overloaded loop drops messages sooner, and their senders resend them. A batch reserves 256 bytes for each transaction.
An HTTP reply above 64 MiB closes its connection if others fill a quarter of the budget.
