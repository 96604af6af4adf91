# A validated foreign key attached with its orphans

A lead of a tester of PostgreSQL, and the remainder of [`stores8-8`](unvalidated-foreign-key-was-listed-as-valid.md).

**Symptom.** Rows were loaded under `session_replication_role = replica`, which skips the checks of foreign keys. The tables attached with an orphan, and the key showed as valid.

**Cause.** The attachment looked for orphans only if `convalidated` was false. PostgreSQL never clears that flag.

**Fix.** It looks for an orphan of every key that it adopts.

**Test.** The third case of `OutsideDefinitionTest.foreignKeyThatPostgresHasNotValidatedAttachesOnlyWithoutAnOrphan`.

**Cost.** One join for each key, while the attachment keeps other writers out. With a million rows in each table, a refused attachment took 1.6 s in one run on four shared cores.
