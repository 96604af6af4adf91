# Expired rows that referenced each other were never deleted

`user6-6`, found by a tester who acted as a new user.

**Symptom.** A shift and its assignment had foreign keys to each other. Both had expired, and both stayed.

**Cause.** A deletion held rows of one table and shard, or one row alone.

**Fix.** `ReferenceSearch` follows references through expired rows of tables on a cycle. One transaction deletes those that nothing else references, under the checks and the fences of all their policies.

The first fix read only one page of children, so a row with 100 of them kept its cycle (`stores7-2`, found by a tester of the stores). The search now follows the cursor.

It also ignored a pending foreign key, which is enforced, so a cycle under one stayed (a lead of the same tester). And a cycle beyond the search's limit stayed unnoticed: such a pass no longer counts as completed, so the policy becomes overdue.

**Tests.** `ReferencedRowExpiryTest.cycleIsDeletedOnceAllThatReferenceItHaveExpired`, `ringsOfOneTableAreDeleted`, `ringWhoseRowsAllReferenceOneOfThemIsDeleted`, `ringUnderAPendingForeignKeyIsDeleted`, `ringBeyondTheLimitOfASearchIsOverdueUntilItIsOpened`.

**Cost.** A search reads up to 2,048 rows, so a larger cycle still stays. `ringBeyondTheLimitOfASearchIsDeleted` shows that, and is expected to fail. A chain of more expired rows that a live row keeps is reported as overdue too, since the search cannot tell it from a cycle.

**Why a limit remains.** Each row of a cycle has a child in it, so no part can be deleted without breaking the foreign key, and expiry may change no other column. The whole cycle must fit one transaction. With a check and a deletion for each row, one request holds 5,000; raising the limit to that was not tried.
A chain has no such limit (`chainBeyondTheLimitOfASearchIsDeleted`): with a search of 300 rows, a simulated chain of 1,500 was gone within 20 s.
