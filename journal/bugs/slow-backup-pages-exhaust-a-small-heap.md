# Slow backup pages end a small document node with an OutOfMemoryError

`recheck2-imports-5`, found by a tester of imports and backups. **Open.**

**Symptom.** With `-Xmx768m`, a raised `timeoutMS` and `--parallelism 8`, the document node exited in both runs in which pages of 7.7 MB from 8 MongoDB shards were delayed for 80 s. 0.3.0 exits too.
One run each passed with no delay, with 28 s, with the default heap, and with 2 shards and 95 s.

**Cause.** Inferred from the code, without a heap dump: `ViewReader.readPage` shares the read, but each resent READ gets its own serialized response, outside `readShare`. `BackupDriver.relayCall` sends four READs every 10 s, and each retry of the command starts another such sequence.

**Suggested fix.** Send the page only to the latest waiting request of each sender.

**Test.** `BackupSimulationTest.replicaSendsEachSlowPageOnce`, expected to fail. It counts the responses that contain the page, and does not exhaust a heap.
