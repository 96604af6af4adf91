# A snapshot request that got RETRY left a snapshot open

`connectors4-2`, found by a tester of the connectors. A regression of [waiting for PostgreSQL in a cut](snapshot-blocked-a-recorded-column-change.md).

**Symptom.** Another program locked a table for 6.5 s. A snapshot request got RETRY with "no leader answered". Changes of all tables then got RETRY for its whole lease, although no client had a snapshot.

**Cause.** The requesting node gave up after 5 s and discarded the late response. The scheduling node still took the cut and granted the lease.

**Fix.** `CutScheduler` answers the client after 5 s, but waits 60 s for the response, and closes the lease of a late one. The error names the timeout and its possible causes.

**Test.** `SnapshotTest.cutThatEndsAfterItsRequestTimedOutIsClosed`.

**Rejected.** A deadline on the scheduling node: a response that is sent just before it can still arrive too late.

**Cost.** A node keeps an unanswered request for 60 s. If the response is lost or that node stops, the lease still has to expire.
