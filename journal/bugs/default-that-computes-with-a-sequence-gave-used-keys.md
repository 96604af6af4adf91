# A default that computes with a sequence gave used keys

`clients8-2`, found by a tester of the clients.

**Symptom.** With `DEFAULT 1000 + nextval(...)`, `next-values` returned existing keys, and a detachment moved the sequence to the largest key.

**Cause.** Any sequence on which a default depended counted as the source of the column's values.

**Fix.** Only a default that is `nextval` within casts counts, or none at all. For any other, `next-values` is INVALID and the sequence stays.

**Test.** `SequenceTest.defaultThatComputesWithASequenceLeavesItAlone`.
