# A refused attachment disabled the guard of a successful one

Entry: `connectors4-4`. Found by a tester of the connectors. The [fix of `recheck-schemas-3`](drop-after-an-attachment-deleted-a-released-table.md) caused it, so no release has it.

**Symptom.** With two PostgreSQL servers, two requests attached a changed table, and its owner repaired a row between their checks. One was INVALID and one succeeded.
The table was then unguarded on the first server, and refused as "changed outside Twofold".

**Cause.** The second request reused the first one's pending guard, and the first one's clean-up disabled any pending guard.

**Fix.** Each use of a guard rewrites the table's record, and a clean-up acts only if its own transaction wrote that last. A request visits the servers in order and stops at the first failure.
After passing all, it visits all but the last again. So a refused request on another node that used a guard later cannot remove it either.

**Tests.** In `OverlappingAttachmentTest`: `refusedAttachmentKeepsAGuardThatAnotherHasReused` and `attachmentRestoresAGuardThatARefusedOneHasReusedAndRemoved`.

**Rejected.** Counting a guard's users: a request that ends with UNKNOWN would stay counted, and a later INVALID one would leave the table closed to its owner.

**Cost.** One more short transaction on each server but the last. A schema change that reaches such a server between the two visits makes the request RETRY.
An INVALID request does not reopen the table on the servers after the refusing one, where an earlier RETRY or UNKNOWN may have left a guard.
