# Readers that were never idle kept the memory of writers

**Found by** a tester of tables, by reading `BranchMemory.mustYield`.

**Symptom.** The transaction of a `read` token gives up its memory after a shortage, so that large writes can run. One that sent a step at least every 250 ms never did.

**Cause.** Each step, on the participant and on the coordinator, made the shortages before it forgotten, and only an idle transaction was examined.

**Fix.** A participant refuses such a step if it has refused memory since the previous one began, and ends a reader of over 64 KiB that waits for a lock. The coordinator counts shortages from the transaction's begin.

**Test.** `PreemptionTest.readerThatIsNeverIdleReleasesItsMemoryAfterAShortage`.

**Cost.** One test of a flag for each Execute. An interactive transaction of a `read` token now gets LOCK_LOST after any shortage on a node that it uses.
