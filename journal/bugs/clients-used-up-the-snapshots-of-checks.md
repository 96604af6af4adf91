# Clients could use up the snapshots that a check needs

**Found by** a tester of permissions.

**Symptom.** While a `read` token held all 64 moments, or both with PostgreSQL, `add-index --unique` and `set-bounds` waited until a lease ended.

**Cause.** The node's own scans opened snapshots as a client does.

**Fix.** If such a scan gets OVERLOADED, it takes one of the two views that are kept for backups, and a node takes one at a time. A client no longer shares a cut beyond the limit, since it could have kept that from later backups.
An opening whose hold had lapsed also got SNAPSHOT_LOST, which no client resends. The sweep of limits saw that twice. It is now repeated like any other failed cut.

**Tests.** In the simulator's `SnapshotTest`: `checksOfTheNodeFindASnapshotAlthoughClientsHoldAll` and `openingWhoseViewFailsIsRepeated`.

**Cost.** While clients hold all moments and two nodes scan, a backup gets OVERLOADED.
