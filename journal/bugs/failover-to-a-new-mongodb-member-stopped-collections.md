# A failover to a new MongoDB member stopped every collection

`databases-1`, found by a tester of the databases.

**Symptom.** A member became primary soon after its initial sync. Every collection stopped with "the oplog no longer shows whether another program has changed" it.

**Cause.** The position of the change stream was saved every 5 s, and any failed call discarded the newer one in memory. The new member's oplog began between the two.

**Fix.** Before it reports a gap, a node tries its last position in memory. For a node that has none, the position is saved up to four times a second, without waiting for a majority.

**Tests.** `MongoAvailabilityTest.oplogThatLacksOnlyTheSavedPositionStopsNothing`. `DeferredWritesTest.gapInTheChangeStreamStopsEachCollection` now loses both positions.

**Cost.** Up to four small writes a second for each node and database.

**Second fix.** The script still failed once on an overloaded machine. By reading, a node needs one finished poll between the start of the sync and the failover, or else even its position in memory precedes the new oplog. No log of that run confirms this cause.
A node now reads such a gap from a secondary, whose stream has the same events. `SecondaryOplogTest` injects the primary's error, and checks that a foreign write in the gap is found and that no other collection stops.
The collections still stop if no secondary has the position, or none answers within `timeoutMS`.
