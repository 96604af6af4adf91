# The sequence of a domain's column was neither served nor advanced

`postgres6-12`, found by a tester of the PostgreSQL connector.

**Symptom.** For a key of a domain over `bigint`, `next-values` found no sequence, and after a detachment the owner's insert met a duplicate key.

**Cause.** The query filtered by the column's own type.

**Fix.** It filters by the base type, and follows a default that belongs to the domain.

**Tests.** `SequenceTest.sequenceOfADomainIsServedAndAdvanced`.
