# A `bit(n)` column could not be compared

Entry: `stores8-3`. Found by a tester of the fixes for stores.

**Symptom.** Checks, filters and lookups of it were INVALID, although the manual lists the type.

**Cause.** `format_type` quotes that name, and the list of comparable types did not.

**Fix.** The list has the quoted name. An array of `char(n)` ignores trailing spaces, so it stays refused, and the manual no longer includes it.

**Tests.** `TextHeldEqualityTest.keysAgreeWithPostgres`.

**Cost.** None.
