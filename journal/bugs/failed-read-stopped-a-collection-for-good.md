# A failed read stopped a collection for good

A regression of ending database reads with their requests, found by the simulator (seed 115 at 7e65da6e). No release had it.

**Symptom.** 30 s after a document database had recovered, one collection still answered UNAVAILABLE.

**Cause.** A failed read stops its collection until that read succeeds. It was dropped with its request, and the stopped collection admitted no other.

**Fix.** The read of a key with a recorded failure outlives its request.

**Test.** `DeferredWritesTest.readFailureEndsAfterTheRepairAlthoughItsRequestHasEnded`.
