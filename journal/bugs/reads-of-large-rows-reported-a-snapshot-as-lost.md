# Reads of large rows reported an intact snapshot as lost

`connectors7-3`. **Found by** a tester of connectors. Open. Release 0.3.0 has it too.

**Symptom.** 200 clients read rows of 1 MiB from one snapshot, with timeouts of 1.5 or 5 s, on four busy cores. In three runs, 38 to 97 reads got SNAPSHOT_LOST
instead of OVERLOADED. The snapshot then returned every row.

**Cause.** [The earlier fix](queued-snapshot-reads-were-reported-as-lost.md) counts a view as lost if a read and a renewal both time out.
The renewal's response probably waits behind megabytes of results; this was not traced.

**Not tried.** The same silence is how a stopped node is reported, so a fix must track the view's responses to other requests. No test shows the bug.
