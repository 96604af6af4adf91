# A starting leader reported a wrong state of its database

`connectors2-5`, found by a tester of connectors, and `tools2-7`, found by a tester of tools.

**How it showed.** With MongoDB dead, `/health` was 200 for 2 s after a start. At a change of leader, `status` said that restored documents were being loaded, without any restore.

**Cause.** One flag, set when the restore loader ended, stood for two facts. Before it, the shard reported a load. After it, the shard reported service, although MongoDB had not answered.

**Fix.** A document shard serves once it has raised its fence. Both stores report a load only once the loader has found a record, and otherwise that a new leader is starting. That state causes no handover.
The start of a load sends a heartbeat at once, and `BackupSimulationTest` requires its note 5 ms after the leader is known.

**Tests.** `DeferredWritesTest.newLeaderReportsNeitherServiceNorARestoreBeforeItsDatabaseAnswers`, and a case in `DatabaseReachabilityTest`.

**Cost.** A new leader counts as healthy one MongoDB transaction later.
