# Each write walked all lookup locks of a dropped index

A lead of a tester of transactions, shown on real processes.

**Symptom.** A transaction made 60,000 lookups, the index was dropped, and its next step wrote 10,000 rows. That step got LOCK_LOST after 0.85 s. Without the drop it took 0.4 s and succeeded.

**Cause.** For R114 each write went through every lock of the dropped index, its own included, outside the budget that makes an execution yield its event loop.

**Fix.** The locks are listed by holder. A write skips its own in one step, and waits at the first of any other holder. The same step then succeeded in 0.2 s.

**Tests.** None shows the stall: the former code made the same calls, and differed only in CPU time. In `IndexTest`, `lookupInADroppedIndexStillExcludesPhantoms` covers the waiting, and `writerSkipsOnlyItsOwnLocksOfADroppedIndex` fails if a writer skips the holders after itself.
