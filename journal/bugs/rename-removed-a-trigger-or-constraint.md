# A rename removed an altered table's trigger or constraint

`postgres6-16`, found by a tester of the PostgreSQL connector.

**Symptom.** After a trigger was renamed, rows that it rejects committed. A detachment left it disabled, and left a renamed table without its unique constraint.

**Cause.** Alterations name their objects, and a missing one counted as dropped.

**Fix.** A missing trigger or foreign key counts as dropped only if its table has none that is switched off without a record. Otherwise its undo stays pending, and a trigger's table refuses writes. A detachment is refused while its table or such a trigger has another name, and stays pending if that happens after its start. A foreign key's record also has its relations, since one of them may be detached already. A skipped undo is logged. The OIDs of triggers and constraints were rejected: records of 0.6.0 lack them, and a dump changes them.

**Tests.** `OutsideDefinitionTest`: `renamedTriggerStopsTheWritesAndTheDetachment`, `renamedTableGetsItsUniqueConstraintBack`, `foreignKeyOfADetachedAndRenamedTableReturns`, `renamedForeignKeyIsEnforcedAgain`, and two for dropped objects.

**Cost.** Dropping an adopted trigger from a table that also has one which its owner had disabled looks like a rename. The message says to delete the record. `twofold_internal.alterations` gets a nullable column, which 0.6.0 ignores.
