# The upgrade steps omitted the refusals for `citext` and other types

Entry: `stores8-6`. Found by a tester of the fixes for stores.

**Symptom.** After the upgrade, a table with a unique index on `citext` aborted every insert, and its lookups were INVALID.

**Cause.** Those refusals replace wrong answers: 0.6.0 took `A@x` and `a@x` for different values. The changelog had no step for them.

**Fix.** The upgrade steps name each type and its replacement.

**Tests.** None: the change is text. `TextHeldEqualityTest` has the refusals.

**Cost.** Such a table needs a change before the upgrade.
