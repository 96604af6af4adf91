# A document that is written under fast clocks expires late

Found by the simulator: seed 750002547 at `559c7d17`. [The design](../record-expiry.md) accepted it, but no list of known issues had it. It is open.

**Symptom.** A document's write time was years ahead, so it stayed after the clocks were corrected, and nothing counted as overdue.

**Cause.** A write time follows the upper median at once, so that no slow clock dates a document in the past.

**Not tried.** `WriteTimeHistory` knows when each range of write times was issued, so a sweep could also delete a future range once that is a period old. The deletion's condition would need a range instead of a cutoff, and a mistake would delete data.

**The checker** excused such a document only if the clocks had been ahead before its acknowledgement. A full disk had delayed the commit's application, which dates the write, into the error. The excuse now lasts until the first read.

**Test.** `RecordExpiryTest.documentWrittenWhileAllClocksAreAheadExpiresOnTime` is expected to fail.
