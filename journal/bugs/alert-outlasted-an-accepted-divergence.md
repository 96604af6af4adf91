# A critical alert outlasted an accepted divergence

Part of `operator8-7`, found by a tester of the operator's tools.

**Symptom.** After the documented `archive stop`, `archive status` still exited with 1, and `twofold_archive_lag_seconds` kept growing.

**Cause.** The archive's mode must stay DIVERGED, so that it is never written again, and nothing else recorded the stop.

**Fix.** The stop records the archive's id. Its state is then `stopped`, with a `problem` that says why it cannot be resumed.

**Test.** `ArchiveTest.rebootedClusterWithADivergedArchiveServesNothingUntilTheLossIsAccepted`.

**Cost.** None.
