# Upload heartbeats hide a slow link

**Found by** a tester of the client's fixes (`recheck-client-1`, `recheck-client-2`). Both are regressions of the fix for
[slow uploads](java-client-cannot-reach-a-healthy-cluster.md), and were never released.

**How it showed.** With a stalled uplink to one of three nodes, the client failed over after 5.7 s instead of 0.5 s, and at 10 KB/s never.
A put of 6 MB at 100 KB/s timed out after 10 s, and blocked all later calls for another 50 s.

**Cause.** The node sent empty batches for 5 s after any byte of a message. The client could not tell them from answers to its pings.
Before, the silence check had also been what discarded the bytes of an ended call.

**Fix.** The node reports progress only after new bytes, and names the batch in `arriving_batch_number`. Released clients skip that field.
`NodeStream` moves a slow upload to another node, but only once for each call, since each move restarts it. After that, it tolerates 5 s between
reports: the node sees whole HTTP/2 frames of 16 KiB, which take over 400 ms below 40 KB/s. It replaces a connection on which a batch without
any live call has been arriving for 400 ms. A large call has its own batch, so that no small call keeps its upload alive.

**Tests.** `UploadFailoverTest`, and `SlowUploadTest.uploadOfAnEndedCallDoesNotBlockLaterCalls`.

**Cost.** If the links to all nodes are slow, a large request is restarted once, or a few times if a frame takes longer than the silence timeout.
With `resend(false)` a slow upload stays with its node, and replacing a connection makes its other calls UNKNOWN.
