# Late responses of an intact snapshot gave SNAPSHOT_LOST

Entry: `connectors7-3`. Found by a tester of the connectors. 0.3.0 has it too.

**Symptom.** With 200 clients reading rows of 1 MiB from one snapshot on four busy cores, 38 to 97 reads in a run got SNAPSHOT_LOST. The snapshot was readable afterwards.

**Cause.** [A slow read sends a renewal](queued-snapshot-reads-were-reported-as-lost.md), and the view counted as lost if that timed out too.
But its response shares the link with the results.

**Fix.** The timeout is also OVERLOADED if responses to ended calls arrived from that node while the renewal waited.
Timely responses do not count, since a healthy node that no longer has the shard sends those too.

**Test.** `SnapshotTest.readsWhoseResponsesAllArriveLateAreOverloaded`.

**Cost.** While a node's responses are late, a snapshot that it has lost gets OVERLOADED.
