# A snapshot from a collection's stop served its old index with the accepted documents

`mongodb6-1`, found by a tester of MongoDB.

**Symptom.** In one read, a get showed the accepted value, and its lookup found nothing.

**Cause.** A view was refused only if its time preceded the write, and heartbeats advance that time during a stop.

**Fix.** A view keeps the findings that its shard knew when it opened, and refuses for good each collection whose latest finding had not resumed then.

**Tests.** `DeferredWritesTest.viewFromAStopIsRefusedAfterTheAcceptance`.

**Cost.** A snapshot that opens while the collection resumes cannot read it either.
