# After a burst of scans, later scans starved the writers

**Name:** `repairs8-1`. **Found by** a tester of the fixes. Release 0.6.0 has it too, through the lock of the table.

**Symptom.** After 260 scans had been open once, four scanning clients let no update commit for as long as they ran.

**Cause.** A waiting writer goes before later scans, unless it may wait for the same scanner. Any common range over its key counted as that scanner's, and the writers' own holds kept that range open.

**Fix.** A common range counts only if the scanner holds its lock for a scan. A new common range also lets the waiting writers go first.

**Test.** `ManyScansTest.writerThatHoldsACommonRangeStillPrecedesLaterScans`.

**Cost.** A scan waits for those writers, as it does without a common range.
