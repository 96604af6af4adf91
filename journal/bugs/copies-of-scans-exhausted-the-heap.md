# Copies of scans exhausted the heap

Entry: `limits3-1`. Found by a tester of the limits.

**Symptom.** One HTTP batch of 28.6 MB, with 30,000 document scans, ended a coordinator node with 384 MiB.

**Cause.** Binding copies a scan's command for each shard. Only the request's own bytes were charged, and a batch is bound all at once.

**Fix.** The gateway reserves what the commands add to the request before it allocates them, for any operation and either port, and releases that with the reply.
A one-shot transaction that does not fit is RETRY with `OVERLOADED`. A step is UNKNOWN, since its transaction continues (R14).
A binding that only compares fingerprints reserves nothing, because a refusal there would read as a different request.

**Tests.** `BufferAccountingTest.copiesOfScansAreReservedUntilTheReply` and `scansWhoseCopiesDoNotFitAreOverloadedAndTheirTransactionContinues`.

**Cost.** Part of a batch of many scans can be `OVERLOADED` on an idle node.
