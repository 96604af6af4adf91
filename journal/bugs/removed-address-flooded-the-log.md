# A node at a removed node's address logged warnings for ever

**Name:** `recheck-lineage-4`. **Found by** the tester of [the fix that caused it](removed-nodes-on-old-images-formed-a-rival.md).

**Symptom.** The new node logged `the peer expects node 1 here` 1.7 times a second for each node that dialed it.

**Cause.** Members dialed every removed node, and each rejected connection was logged.

**Fix.** They skip an address that a member has. Another cluster can take the address too, so `RejectionLog` logs each host and cause once in 10 minutes.

**Tests.** `RemovedAddressTest` and `RejectionLogTest`.

**Cost.** Only the counter of rejections shows how often one repeats.
