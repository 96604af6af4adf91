# An unvalidated foreign key was listed as valid

`stores8-8`, found by a tester of the stores.

**Symptom.** Tables with a `NOT VALID` foreign key, or with one on only some partitions, attached with their orphans, and the key showed as valid.

**Cause.** Every adopted key was taken as checked by PostgreSQL.

**Fix.** The attachment looks for an orphan of such a key under its guards, and is refused if there is one. The finalization checks the keys that 0.6.0 adopted.

**Test.** `OutsideDefinitionTest.foreignKeyThatPostgresHasNotValidatedAttachesOnlyWithoutAnOrphan`.

**Cost.** One join of both tables. A schema that keeps known orphans must drop its key to attach.
