# A changed primary key skipped an attachment's row check

A lead from a tester of the connectors, confirmed by the test below on a real PostgreSQL server.

**Symptom.** An interrupted attachment left its guard. The owner made a column with a value of 1,025 bytes the primary key, and the next attachment accepted the table, although that key exceeds the limit.

**Cause.** An attachment skips the row check, and the index in key order, if the guard's comment matches the guard and the columns. The comment did not cover the primary key.

**Fix.** It also covers the OID of the primary key's index.

**Test.** `AttachTableTest.attachmentChecksTheRowsAgainIfThePrimaryKeyChangedUnderALeftoverGuard`.

**Cost.** None.
