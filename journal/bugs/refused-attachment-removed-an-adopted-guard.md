# A refused attachment removed a guard that another was adopting

Noted by reading, in [an earlier fix](refused-attach-leaves-its-guard.md).

**Symptom.** The other attachment succeeded, but its table answered RETRY for good.

**Cause.** The removal ran between that attachment's rehearsal and its DDL.

**Fix.** The removal waits for the change lock, and then finds the table recorded.

**Test.** `OverlappingAttachmentTest.refusedAttachmentKeepsTheGuardThatAnotherHasRehearsed`.

**Limit.** The lock ends with its node, so a removal right after that node's failure can still do so.
