# Removals in another index starved a bulk insert under a unique index

`stress6-4`, found by a tester of overload.

**Symptom.** An insert of 10,000 documents never committed while another collection's indexed values changed.

**Cause.** A lookup was confirmed only while the shard remembered all removals since, and it keeps 4,096 for all indexes. Each probe also sorted them.

**Fix.** `RecentDeletions` records what it forgets by index or collection, and by value for the running lookups of one value. It keeps its keys sorted.

**Tests.** `ListingTest.removalsFailOnlyTheRangesOfTheirOwnIndexAndValue`.

**Cost.** A sorted-map update for each removal, and a small record for each lookup of one value until half a second after its attempt. With `document_participant_placement=coordinator`, other values of the same index still count.
