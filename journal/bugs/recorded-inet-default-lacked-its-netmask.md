# A recorded `inet` default lacked its netmask

**Name:** `tables10-5`. **Found by** a tester of attached tables. A regression of the fix of `stores10-2`.

**Symptom.** In a restored copy of a table that 0.6.0 attached, a row got the default `0.0.0.0` in place of `0.0.0.0/32`, and equalled no operand.

**Cause.** The finalization recorded the literal as PostgreSQL prints it, but such a column holds its cast to text.

**Fix.** No literal is recorded for such a column. Its copy has no default, as before, and the restore says so.

**Test.** `IndexSortTypeTest.finalizationRecordsNoInetDefaultThatLacksItsNetmask`.

**Cost.** None.

**Open.** A literal default of an `xml` column is recorded as printed too, so a copy's default lacks its XML declaration. That was seen once, and no fix was tried. `ChangedDefaultTest.recordedXmlDefaultKeepsItsDeclaration` is expected to fail.
