# Resends of queued snapshot reads ran again

Entry: `resends-2`. Found by the developer who fixed [`limits7-4`](resends-of-waiting-requests-filled-the-budget.md), and shown in the simulator only.

**Symptom.** After 20 slow reads of a snapshot had all been answered, a single further read timed out.

**Cause.** `ViewClient` resends after 1 s, and `ViewReader` queued, reserved and ran each copy as a new read.

**Fix.** A read carries a random call id, and a copy joins the pending call, by the code that does so for a backup's pages.

**Test.** `SnapshotTest.resendsOfQueuedReadsDoNotDelayLaterReads`.

**Cost.** The message between nodes has 8 more bytes. Nodes of different releases do not connect.
