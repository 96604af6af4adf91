# A recorded `inet` default lacked its netmask

**Name:** `tables10-5`. **Found by** a tester of attached tables. A regression of the fix of `stores10-2`.

**Symptom.** In a restored copy of a table that 0.6.0 attached, a row got the default `0.0.0.0` in place of `0.0.0.0/32`, and equalled no operand.

**Cause.** The finalization recorded the literal as PostgreSQL prints it, but such a column holds its cast to text.

**Fix.** No literal is recorded for such a column. Its copy has no default, as before, and the restore says so.

**Test.** `IndexSortTypeTest.finalizationRecordsNoInetDefaultThatLacksItsNetmask`.

**Cost.** None.

**An `xml` default** lacked its declaration likewise. Casting the expression to text did not help, since `pg_get_expr` already prints it without. `XmlDefaults` reads the bytes of the stored constant. A default of an `xml[]` that may have lost something is not recorded, so its copy has none, which the command says (`ChangedDefaultTest.recordedXmlDefaultKeepsItsDeclaration`).
