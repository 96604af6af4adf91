# A renamed label made committed rows unflushable

`postgres6-5`, found by a tester of the PostgreSQL connector.

**Symptom.** A label was renamed under load, and `table attach` accepted the table. Its unflushed rows then failed every flush, and stopped all tables.

**Cause.** Those rows hold the label as text, and the acceptance checked only the rows in PostgreSQL.

**Fix.** If a recorded label is missing or has moved, the acceptance waits until every shard has inspected the table and has no unflushed or prepared write to it. Otherwise it is INVALID, and names the undo. RETRY was tried first, and made the command resend for minutes without a word. Rows that 0.6.0 has released so [hold back only their table](one-rejected-row-stopped-its-shard.md).

**Tests.** `OutsideDefinitionTest`: `renamedLabelIsAcceptedOnlyWithoutUnflushedRows`, `addedLabelIsAcceptedWithUnflushedRows`.

**Cost.** A label can be renamed only while nothing writes its tables.
