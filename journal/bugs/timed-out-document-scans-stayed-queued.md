# Timed-out document scans stayed queued

`stress6-3`, found by a tester of overload.

**Symptom.** After 20 s of large scans with a short timeout, the shard served no scan for over 90 s.

**Cause.** Listings of documents and entries waited for the pool `scans` without a condition, and ran although their requests had ended.

**Fix.** They pass their attempt's liveness to `scanIfNeeded`. A remote participant cancels them as it does gets.

**Tests.** `ListingTest.storageIsToldThatAListingIsNoLongerNeeded`.

**Cost.** None.
