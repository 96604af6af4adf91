# A view's scan never ended after its store stopped, and leaked a PostgreSQL connection

Suspected by a tester, as a leak whenever a snapshot's replica moves.

**Symptom.** Moves alone leaked nothing, on real processes or in the simulator. The leak needs the store to stop while the view reads it,
which the simulator shows with damaged data: the database snapshot stayed open after its lease. With the built-in stores, reads hung until their timeout.

**Cause.** A stopped `LocalStore` drops all callbacks, but its views outlive it. `ExternalView` queues its closing behind the scan in progress.

**Fix.** `LocalStore.stop` fails the scans of its views.

**Tests.** `SnapshotTest`: `databaseSnapshotIsClosedIfItsReplicaStoppedWhileItOpened` and `readsThatFindDamagedDataAreLostBeforeTheirTimeout`.

**Cost.** None.
