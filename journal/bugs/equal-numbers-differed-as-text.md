# Equal numbers differed as text

**Found by** a tester of values, as a lead.

**Symptom.** For 9.00 in an attached `numeric(20,2)`, `balance != '9'` was true, a check of `9` failed, and a filter and a lookup omitted the row. A unique index on a `numeric` without a scale would admit both 9 and 9.0.

**Cause.** Such a column is a `string`, and each comparison used its text.

**Fix.** Checks, filters, `==`, `!=` and `in` compare a `numeric` by value. Its spellings are adjacent in an index, so a lookup whose key ends with it reads them as one range, under its former fingerprint. A new unique index asks PostgreSQL for each such column's type, and admits only those whose equal values print alike.

**Test.** `TextHeldEqualityTest`.

The other types, lookups and indexes had [a later fix](equal-values-differed-as-text.md).


**Cost.** Such a lookup locks a range of the index instead of one value. A unique index on `jsonb`, `interval`, `citext` or a `numeric` without a scale is refused.
