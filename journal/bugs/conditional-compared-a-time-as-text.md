# A conditional compared a time as text

**Name:** `values7-8`. **Found by** a tester of the fixes to values.

**Symptom.** `now <= (ends_at == null ? fallback : ends_at)` compared two JSON parameters as text while the timestamp column was null.

**Cause.** A conditional converted only numbers to the type of the branch that it skips.

**Fix.** It also parses a selected string as the other branch's timestamp, date, uuid or bytes. A string that is none stays a string. `startsWith` and `endsWith` no longer match half of a surrogate pair.

**Test.** `EvaluatorTest.conditionIsTrue`, `halfOfASurrogatePairIsNoPrefixOrSuffix`.
