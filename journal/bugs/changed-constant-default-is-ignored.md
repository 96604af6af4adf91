# A changed constant default is ignored

**Name:** `clients10-3`. **Found by** a tester of the clients and connectors. Open. Release 0.6.0 has it too.

**Symptom.** After `ALTER COLUMN ... SET DEFAULT` on an attached table, inserts keep the former constant, or null. Neither `status` nor `table attach` reports it. A column that was attached with a computed default follows the change.

**Cause.** The first attachment copies a constant default into the catalog, and nothing reads it again. The manual allows changes of columns only through Twofold, which has no command for a default.

**Why it is open.** Two fixes were examined by reading, and neither was built.

- Updating the catalog's default would change committed rows. A row that precedes a `table add-column` is stored without that column until it is flushed, and `TableLayout.decodeValues` fills in the present default. The catalog does not say which columns were added. It needs a second value for each column, as PostgreSQL's `attmissingval` is, which changes its format and every decoder's input.
- Refusing writes while the defaults differ would stop, at the upgrade, each table whose default has changed since 0.6.0 attached it. Only a detachment or the former default would resume it.

**Tests.** In `OutsideDefinitionTest`: `attachmentAcceptsAChangedConstantDefault` is expected to fail, and `changedDefaultsApplyAfterADetachment` shows the avoidance.
