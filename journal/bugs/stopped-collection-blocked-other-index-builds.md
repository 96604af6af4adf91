# A stopped collection blocked the index builds of the others

Found by a tester of MongoDB, as a lead.

**Symptom.** While an index build waited for an unreadable document, no other index of that shard was built.

**Cause.** A shard reads one page at a time, and that page's reads wait for the repair.

**Fix.** If other builds wait, the page of a collection with an outage is given up, and is read again afterwards.

**Tests.** `DeferredWritesTest.indexBuildThatWaitsForAStoppedCollectionDelaysNoOther`.

**Cost.** One page is read twice.
