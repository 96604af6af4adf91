# A scoped token's write was refused although it set no reference

Entry: `stores7-4`. Found by a tester of the fixes.

**Symptom.** An add with `create`, an update to null, and every write of an attached table with a CHECK got PERMISSION_DENIED.

**Cause.** The fix of `clients6-12` took each of them for one that may set the foreign key.

**Fix.** `ForeignKeyCheck` looks only at the key's own columns: whether the write names them, sets one to null, or leaves them to a default or a generation.

**Tests.** `ScopeTest.onlyAWriteThatSetsAReferenceToAnotherTableIsRefused`.

**Cost.** A reference that a trigger sets is not covered, since that would refuse every write of a table with a trigger. Only the shard sees the trigger's values, and it does not know the scope.
`ScopeTest.updateWhoseTriggerMaySetAReferenceIsRefused` shows that, and is expected to fail. `manual8-2` showed it on real processes.
