# A paused row node kept a closed snapshot's sessions

Entry: `connectors4-6`. Found by a tester of the connectors. Release 0.3.0 has it too.

**Symptom.** A row node was paused while a snapshot was open. After the snapshot's close, `add-column` got RETRY for as long as the pause lasted; 60 s were tried.

**Cause.** Only the node enforced the snapshot's lease. Its PostgreSQL transactions had no idle timeout, and a paused process still answers TCP keepalives.

**Fix.** The transactions of snapshots and scans have an idle timeout of 20 s. An open view sends an empty `SELECT` every 2 s.

**Test.** `StalledSessionTest.viewOutlastsItsIdleTimeoutOnlyWhileItsNodeRuns`.

**Rejected.** The 5 s of the other sessions: a short pause would end a long backup.

**Cost.** A snapshot or backup is lost if a row node pauses, or cannot reach PostgreSQL, for 18 to 20 s, even within its lease. Changes of tables are still refused for up to 20 s of a pause.
By reading, the timeout does not cover a node that pauses while the server is blocked in sending it a large page.
