# PostgreSQL behind a pooler

Behind PgBouncer in transaction mode, nodes ran each other's prepared statements, since pgJDBC names them `S_1`, `S_2` and so on in every connection.
Two nodes halted, one took its database for an older one, and other clients got `search_path = pg_catalog`.

| Option | Result |
|---|---|
| Detect the mode: a second client's open transaction takes the first one's session | Built first. It passed a connection in two trials of two: the first time after a failed probe, the second time for an unknown reason. Whether a pooler reuses a session depends on its load, so no probe can prove that it never will. Deleted. |
| A token in the session, checked before each statement | Not built. It turns a wrong answer into an error, but the settings still reach other applications, and theirs reach ours. |
| No named statements and no session settings, for every connection | Not built. Each read would cost two more round trips and a new plan. |
| The same, only where the backend's process id is not the one announced at the login | Chosen. Transaction mode works, and a direct connection is as fast as before. A pooler in session mode pays too. |

A pooler could announce the id of a real session. So two measures apply to all connections: statement names start at a random number, and advisory locks belong to transactions.
The first needs reflection on the driver, and `PoolerTest` fails if an upgrade breaks it.

The change lock must begin while the dry run still holds the view lock, and outlast its rollback. `ROLLBACK AND CHAIN` does that without giving the session back to the pooler.
A session's timeline is checked once, but a pooler can switch servers under it. So each pooled transaction also compares the server's start time.
Through PgBouncer 1.18 in transaction mode with round robin, `verify` found no violation in 11,370 transactions with faults and 3 detachments.
