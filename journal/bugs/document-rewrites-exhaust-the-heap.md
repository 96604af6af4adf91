# A commit's document rewrites exhausted the heap

Entry: `stress-2`. Found by a tester of limits and load.

**Symptom.** One transaction set a 26 KB member in each of 1,200 documents of 1.1 MB. Its 22nd run was COMMITTED, and then the leader and its
successor ended with `OutOfMemoryError` on a heap of 546 MiB, again after each restart.

**Cause.** A body is rewritten once its edits reach half its size, which all 1,200 did together. The commit starts every compare-and-set at once.
Each computed its new body and then waited in `StagedWrites`, which drains at `large_document_rate`. So memory followed the documents' size, not the request's.
Bodies too small for staging piled up in the Raft log in the same way.

**Fix.** A compare-and-set that needs the body first reserves its size in a `RewriteWindow` of 4 MiB, and keeps that until a rewritten body is durable.
The window is in the store, so it covers a new leader's replay and both placements. Small bodies have a window of their own, so that they never wait for the pacing of large ones.

**Options not taken.** Computing a record only at the head of the staging queue leaves the unstaged bodies unbounded. One window for the whole node would let
a shard without a quorum stop the edits of other shards.

**Test.** `BodyRewriteTest.simultaneousRewritesHoldBoundedMemory` failed for all three body sizes.

**Cost.** A shard rewrites about 4 MiB of each kind in one replication round. Appends to a known array, as in a check-in, do not read the body and reserve nothing.
The bound is for each shard: at most 4 MiB and one more document in each window.
