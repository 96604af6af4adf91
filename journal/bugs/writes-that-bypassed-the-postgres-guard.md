# Writes that bypassed the guard in PostgreSQL

`postgres-4` and its leads (subscriptions, `INHERIT`, `SET UNLOGGED`, `REASSIGN OWNED`), found by a tester of PostgreSQL.
A tester of connectors reproduced the leads as `connectors-2` and `connectors-3`; both scripts pass with this fix.

**How it showed.** A managed table became a partition, and an `UPDATE` of the parent changed it. One transaction read a row as both 10 and 1000, also after `DETACH PARTITION` and `table attach`.

**Cause.** The guard is a statement trigger, which fires neither for a parent's statement nor for a subscription. These states, and `UNLOGGED`, only stopped writes, and were forgotten once undone.
`REASSIGN OWNED` looks like a restore of the whole database, after which every enabled guard was recorded as unchanged.

**Fix.** Two replica row triggers reject a subscription's writes. One has a transition table, so PostgreSQL refuses to give the table a parent. Format version 3 of `twofold_internal` adds them to existing tables.
Each read also checks for the three states. An inspection records a changed guard in the database, and only `table attach` clears that. A change of owner is told from a restore, and keeps the check of each trigger.
Attaching now also refuses a table whose replica identity index was dropped, and works with `quote_all_identifiers = on`.

**Tests.** `ForeignChangesTest`: `postgresRefusesToGiveATableAParent`, `unloggedTableIsNotReadUntilItIsAttachedAgain`, `changeOfOwnershipDoesNotAcceptAnUnguardedUpdate`, `releasedTableKeepsNoTrigger`; two cases in `AttachTableTest`; `SubscriptionTest`.

**Cost.** Three more lookups in the system catalogs for each read; not measured. `SET UNLOGGED` now needs `table attach` after it is undone. The migration takes a short `SHARE ROW EXCLUSIVE` lock on each table.

No inspection runs while the cluster is stopped, so [PostgreSQL now refuses `SET UNLOGGED`](unlogged-table-emptied-while-stopped.md).

**Later.** `table detach` replaced the release of a table, and the tests above that no longer exist [were replaced](../detach.md#replaced-tests).
