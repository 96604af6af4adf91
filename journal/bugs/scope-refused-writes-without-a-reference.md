# A scoped token's write was refused although it set no reference

Entry: `stores7-4`. Found by a tester of the fixes.

**Symptom.** An add with `create`, an update to null, and every write of an attached table with a CHECK got PERMISSION_DENIED.

**Cause.** The fix of `clients6-12` took each of them for one that may set the foreign key.

**Fix.** `ForeignKeyCheck` looks only at the key's own columns: whether the write names them, sets one to null, or leaves them to a default or a generation.

**Tests.** `ScopeTest.onlyAWriteThatSetsAReferenceToAnotherTableIsRefused`.

**Cost.** That left [a reference that a trigger sets](trigger-set-a-reference-outside-the-scope.md).
