# A second `unused_id_times` had no effect

Found by reading, after a lead of a tester of the repairs.

**Symptom.** Once the clocks had reached the END of the first range, fresh ids got EXPIRED, and no later range released them. And a restored cluster ignored the setting, if its source had been given one under fast clocks.

**Cause.** A shard kept one range of expired times, which a statement could shorten only at its start. And statements were ordered by their start times, which a restored shard keeps.

**Fix.** A shard keeps a set of ranges. Statements are counted under a hash of the founding id, which a restore changes.

**Tests.** `ExpiryTest.timesThatStayedExpiredAreReleasedAfterTheClocksHaveReachedThem`, `ImportedOutcomeTest.restoredClusterAppliesUnusedIdTimesAfterAStatementUnderFastClocks`, `TimeRangesTest`.

**Cost.** None for a request. Beyond 64 ranges, the gaps between the latest ones stay expired too.
