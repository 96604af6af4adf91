# The dashboard is green beside a stuck lock

Entry: `dashboard-2`. Found by a tester of the dashboard. Fixed.

**Symptom.** An idle transaction gives every writer with a short timeout LOCK_TIMEOUT. The header stays green, and the lock of a scan, or one among many, is not listed.

**Cause.** A lock counted as stuck only while a waiter was queued. Without one, a shard listed only the row locks among the first 16 of an attempt.

**Fix.** A request that ends without its lock is counted on the oldest other hold, until that is released. Such a lock is listed and judged like one with a waiter. The list also has the locks of scans, and up to 50 for each attempt.

**Test.** `DashboardDataTest.lockOfAScanIsListed`, `lockThatRefusedAWriterIsListedAmongManyOthers` and `refusalsAreCountedUntilTheHolderEnds`; the three cases of "a lock in TABLE that has refused a writer is stuck without a waiter" in `dashboard.test.js`.

**Cost.** An integer in each hold, and a comparison at each release. Not measured.
