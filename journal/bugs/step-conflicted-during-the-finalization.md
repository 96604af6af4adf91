# A resent step conflicted during the finalization

**Found by** a tester of the core, by reading.

**Symptom.** A committed step that was resent through a node that had not yet learned of cluster version 7 got ID_CONFLICT.

**Cause.** That node computes only the weak hash, and the outcome has 32 bits of the strong one for each step.

**Fix.** A coordinator of version 7 answers such a mismatch with UNKNOWN. The resend is compared once that node has the version, or through another.

**Test.** `UncomparableResendTest.stepThatIsResentThroughANodeOfTheFormerClusterVersionGetsNoConflict`.
