# The check of a new constraint started again

**Found by** a tester of the built-in stores.

**Symptom.** On busy cores, the check of 20,000 rows and as many documents took up to 56 s. It started at its first page on each other node, and after each schema change.

**Cause.** Only the running check had its cursor.

**Fix.** After each page, the node sends the cursor and the last record's key to all members, from cluster version 7 on. Any later check of the same index, phase and parent rows starts there, and compares its first record with that one.
R164 makes the earlier pages stay valid. The position is in memory, so a restart of all nodes still repeats the check.

**Not chosen.** A cursor in the metadata would replicate the whole catalog for each page.

**Tests.** `InterruptedConstraintCheckTest`.

**Cost.** One small message to each member for each page. The scan itself is as slow as before.
