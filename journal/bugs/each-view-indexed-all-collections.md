# Each view built a directory of all collections

`stress6-6`, found by a tester of overload.

**Symptom.** Idle snapshots of 4,000 collections on 64 shards ended a node with `OutOfMemoryError`.

**Cause.** `DocumentInDoubtResolution` built a map of names and an `IndexDirectory` for each view, outside every pool.

**Fix.** It searches the shared catalog when a read needs a name or an index.

**Tests.** `DocumentInDoubtResolutionTest.viewAllocatesNothingForEachCollection`.

**Cost.** A linear search of the collections for each lookup, and for each change of collection between reads.
