# A violated foreign key returned wrongly

Two leads of testers of the PostgreSQL connector.

**Symptom.** Another program wrote an orphan while only the child was detached. Attaching the child again showed the key as valid, and every later detachment left it `NOT VALID`. For a partitioned child on PostgreSQL 15, the detachment never ended.

**Cause.** The attachment reverted the key, and recorded the `NOT VALID` result as the user's definition. Before version 18 a partitioned table cannot have such a key.

**Fix.** The attachment keeps the original undo, and checks the child's rows. A detachment gives the key to each partition instead.

**Tests.** `OutsideDefinitionTest`: `childThatReturnsWithAnOrphanIsReportedAndItsKeyIsValidatedInTheEnd`, `violatedForeignKeyOfAPartitionedTableReturnsAsNotValid`.
