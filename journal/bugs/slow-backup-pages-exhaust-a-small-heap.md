# Slow backup pages end a small document node with an OutOfMemoryError

`recheck2-imports-5`, found by a tester of imports and backups.

**Symptom.** With `-Xmx768m`, a raised `timeoutMS` and `--parallelism 8`, the document node exited in both runs in which pages of 7.7 MB from 8 MongoDB shards were delayed for 80 s. 0.3.0 exits too.
One run each passed with no delay, with 28 s, with the default heap, and with 2 shards and 95 s.

**Cause.** Inferred from the code, without a heap dump: `ViewReader.readPage` shares the read, but each resent READ gets its own serialized response, outside `readShare`. `BackupDriver.relayCall` sends four READs every 10 s, and each retry of the command starts another such sequence.

**Fix.** `BackupDriver` gives each relayed call a random id, and the replica answers only the latest waiting READ with that id.
One response for each sender was rejected: a call that the command has abandoned still resends, and could take the page from its retry.

**Test.** `BackupSimulationTest.replicaSendsEachSlowPageOnce`. It counts the responses that contain the page, and does not exhaust a heap.

**Cost.** A READ between nodes is 8 bytes longer. Each retry of the command still gets one copy of the page.

**Remaining limit.** With 80 s for each of the 8 pages the node now survives, but the backup times out: a small node reads only a few pages at a time, and the wait counts toward a page's two minutes. With 38 s it succeeds.
The command now [repeats such a page once](backup-failed-on-a-delay-that-would-pass.md). After that the backup fails with an error and writes no manifest, and 2 shards, as many as the default `--parallelism` copies at a time, passed with 95 s.
A relay that waited longer would outlive more of the command's retries, and each of them gets its own copy of the page: the cause of this bug. It would also delay the failure on a stalled disk.
