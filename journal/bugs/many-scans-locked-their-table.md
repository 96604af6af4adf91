# Over 256 open scans locked their whole table

**Name:** entry 29. **Found by** a tester of scans.

**Symptom.** With 260 scans open on a shard, a write outside all of their pages got LOCK_TIMEOUT.

**Cause.** Every write searched a list of the scanned ranges, so the list had 256 entries at most, and a further scan locked its table or collection.

**Fix.** The ranges are an interval tree, `RangeIndex`, and each is charged to its scanner's memory. Only overlap is limited, since a write takes one lock for each range that has its key.
A scan that overlaps 256 others joins a common range that encloses it, or makes its own range one. Only past 256 overlapping common ranges, none of which encloses it, does it lock the table.
A scanner that writes in a common range holds that exclusively, which a leader of 0.6.0 would not restore from the prepare record. So common ranges need cluster version 7.

**Not chosen.** RETRY for the 257th scan would refuse for ever a transaction that pages through a large table. One range around all overlapping scans would outlast the widest of them.

**Tests.** `ManyScansTest`, `RangeIndexTest`, `RowScanTest.commonRangeOutlastsItsFirstScannerAndAFailover`. The tests of the table's lock now reach it by lowered limits.

**Cost.** None while nothing scans. Otherwise a write allocates a key and a list. Not measured.
