# Equal values differed as text

The remainder of [a lead](equal-numbers-differed-as-text.md) of a tester of values.

**Symptom.** A check, filter, lookup or condition took `24:00:00` and `1 day`, or two spellings of a `jsonb`, `time` or array, for different values. So did a lookup of a number before another column, and a unique index of 0.6.0.
After a restore or import every such column was a plain string, so `'10'` was below `'9'`, and `DEFAULT '{}'` gave null.

**Cause.** Only the name of the type told how to compare, only `numeric` used it, and a copy dropped it.

**Fix.** `TextHeldType` is an allowlist. It parses `numeric`, `interval` and `jsonb`, recognizes the printed form of types that have one, and refuses every other operand.
From cluster version 7 an attachment records a number's scale, which of the user's types are no enums, and a literal default. A restore and an import keep those, and the shard then admits only text that compares correctly.
The probe of a unique index skips through the spellings of a number. For other types with several spellings it aborts.

**Tests.** `TextHeldEqualityTest`, whose `keysAgreeWithPostgres` takes the server as its reference, and `AttachedImportTest.importedTableKeepsTheComparisonsAndConstantDefaultsOfItsTypes`.

**Cost.** Comparisons that were right with the printed text are now refused: any of a range, `tsvector` or `citext`, a lookup of an `interval` or `jsonb`, and one that continues after a number without a recorded scale.
A restored column refuses spellings that PostgreSQL accepted, such as `10:00` for a `time`. The catalog has a new field, behind the gate `PRINTED_TYPES`.

**Limits.** The catalog of a table that 0.6.0 attached cannot tell an enum from a rare extension's type [until the finalization](earlier-attachment-compared-a-range-as-text.md). Duplicates that a unique index of 0.6.0 has already admitted stay.
