# A trigger's reference showed rows outside a token's scope

Entries: `stores7-4` and `manual8-2`. Found by testers of the fixes and of the manual.

**Symptom.** A scoped token wrote a column from which a trigger set a foreign key. COMMITTED or `CHECK_FAILED` told it whether a row of a table outside its scope existed.

**Cause.** The gateway knows the scope but not the trigger's values, and the shard only the values.

**Fix.** A write that may fire a trigger names its table's parents outside the scope. The shard aborts it with `PERMISSION_DENIED` if the dry run sets a reference to one, before any probe.
The names are no part of the fingerprint, so another token's resend is still a duplicate.

**Rejected.** Refusing every such write at the gateway, as the former `ScopeTest.updateWhoseTriggerMaySetAReferenceIsRefused` expected: a trigger that only sets `updated_at` would end all writes of its table.

**Tests.** `TriggerScopeTest`.

**Cost.** The command is longer, behind the gate `SCOPED_TRIGGER_REFERENCES`, so the leak ends only at the finalization. The refusal is an outcome, and uses up the id.
