# Two short clock errors expired every timed id

`history6-2`, found by a tester of histories.

**Symptom.** All clocks were a day ahead for 6 s, twice, one `outcome_retention` apart. From then on every timed id got EXPIRED, under correct clocks too. Record expiry stopped, since its deletions have timed ids.

**Cause.** `Retention` kept the first error's sample although all later readings contradicted it. The second error's reading confirmed it, and the watermark moved a day ahead.

**Fix.** Each reading lowers every sample to the reading less the sample's age. Dropping samples instead would let stale heartbeats drop them all.

**Recovery.** `cluster set unused_id_times=START/END` lowers a watermark that is in the future. Ids up to the present, and from END to the former watermark, stay expired.

An automatic lowering was designed and rejected. The stored state of a watermark that is a day ahead equals that of a right watermark under clocks that are a day behind, and there a lowering
would run deleted ids again. Release 0.6.0 also kept no record of the ids that it deleted, so only the operator knows whether clients dated ids ahead.

The simulator's seed 430018106 had a watermark in the future too, from one error that outlasted its retention of 300 ms. That needs the operator's step. `FreshIdCheck` now looks for such a watermark
after every seed with a clock fault, takes that step, and demands that fresh ids run again.

**Tests.** `ExpiryTest.twoClockErrorsOneRetentionApartExpireNoIdEarly`, `unusedIdTimesRunAgainAfterClocksWereAheadForLongerThanTheRetention`, `unusedIdTimesOfWrongClocksCanBeCorrected`, `unusedIdTimesApplyOnceAndMustStartAtThePresentTime`.

**Exports.** At first an export lacked the times that stay expired, so such an id ran in the cluster that imported it. `source.json` now lists them, and the import adds them to every coordinator shard before it seals its data.
An import that is aborted in between leaves them expired. `ImportedOutcomeTest.idTimesThatStayedExpiredAfterALoweringAreExpiredAfterAnImport` shows it.

**Cost.** A reading that is behind lowers the samples, which can delay expiry by up to one retention. The setting needs cluster version 7, and gives the watermark's record format 4.
