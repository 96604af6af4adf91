# Edits of deep paths expanded documents without bound

Found by a developer, by reading, beside the array part of "small requests with unbounded cost".

**Symptom.** 10,000 `document.set` operations with paths of 99 levels are a request of 3 MB, and built a million containers.

**Cause.** `JsonTree` kept an object with two maps for each level of each path until the attempt ended. Edits counted nothing toward the work of a loop iteration,
and a draft that reloaded its body replayed its earlier edits on the loop.

**Fix.** A tree turns its nodes back into text once they outweigh it. Each path counts toward the `ExecutionBudget`, and large replays run on the worker.
A prepare, and a commit on the leader that voted, handle 4,096 documents in each loop iteration.

**What failed.** Flattening the whole tree each time discarded the index of a large object: 10,000 deep reads of a 6 MB document took 22 s. Large containers now stay if that frees enough.
The first version of the sliced commit counted each slice as the last, and so acknowledged early. The simulator showed lost writes in 5 of 250 seeds.

**Measured.** 10,000 removals from the front of an array of 7 million elements commit in 0.8 s on three nodes that share four cores.

**Tests.** `SmallHeapTest.editsOfDeepPathsCommit`, `LargeTransactionTest`.

**Cost.** An edit that parses a document of a few hundred bytes also copies it.
