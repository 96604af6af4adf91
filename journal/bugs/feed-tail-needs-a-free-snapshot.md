# `feed tail` needs a free snapshot

Entry: `connectors-11`. Found by a tester of connectors. Open, with no attempt at a fix.

**Symptom.** With PostgreSQL, `feed tail` without a cursor exits with 1 while two snapshots are open.

**Cause.** It opens a snapshot to get its cursor.

**Test.** `ChangeFeedTest.latestCursorIsFoundAtTheSnapshotLimit`, expected to fail. It uses the built-in stores' limit of 64.
