# An append inside an array skipped the dry run

`mongodb6-9`, found by a tester of MongoDB.

**Symptom.** Under a 2dsphere index on `legs.stops.location`, an invalid point that was appended to `/legs/0/stops` committed, and could never be flushed.

**Cause.** `IndexCoverage` compared the token `0` with the index's names, and found no overlap.

**Fix.** A numeric token matches an included path both as a name and as nothing. Excluded paths are compared as before, so no further append is exempt.

**Tests.** `DeferredWritesTest.appendInsideAnArrayIsCheckedAgainstTheIndexesOnItsPath`.

**Cost.** Such an append reads its document and waits for a dry run.
