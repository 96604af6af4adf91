# A document whose flush always timed out stopped its shard

The remainder of `reports-4`, found by a tester of earlier reports.

**Symptom.** If MongoDB's cache could not hold one document's index keys, its flush repeated for ever, and its collection or shard answered RETRY.

**Cause.** A failed write stopped its collection, and each attempt made the whole shard unavailable after 2 s.

**Fix.** After a timeout, the document with most of the batch's bytes is written alone. If that times out too, it is held like a rejected one: served from the log, named by `status`, and repairable by a write.
Its attempts do not count as slow calls, hold no permit of the node, and pause for ten times their duration. Without such a document, smaller batches find the cause, and the collection stops meanwhile.

**Test.** `DatabaseOverloadTest.documentWhoseFlushTimesOutStopsNoOtherAndIsFlushedOnceRepaired`, in the simulator. No real `mongod` with a small cache was run.

**Cost.** A document that needs over twice `timeoutMS` reaches MongoDB minutes later than before. The shard's other flushes wait during an attempt, and its end gives RETRY to the open transactions.
