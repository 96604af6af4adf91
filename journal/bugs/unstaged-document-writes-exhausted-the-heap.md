# Unstaged document writes exhausted the heap

Entry: `limits3-4`. Found by a tester of the limits.

**Symptom.** 60 clients put documents of 900 KB while one document node at a time paused for 5 s. Nodes with 384 MiB ended in two of five runs.

**Cause.** Not proven. A heap dump showed copies in intents, peer queues, inboxes and unapplied batches. Document writes between 64 KiB and 1 MiB
were neither staged nor admitted through a window, so a node replicated all of them at once.

**Fix.** They wait in `LargeWriteQueue` for the window that rows use, and hold it until they are durable. Nothing is refused, and the version is compared after the wait.
The failure is too rare for a few passing runs to prove it gone. `FragmentQueue` still allows 72 MiB for each peer, whatever the heap.

**Test.** `BodyRewriteTest.largeUnstagedWritesWaitForTheReplicationOfEarlierOnes`.

**Cost.** At the smallest budget a node replicates about 6 MiB of such writes at a time.
