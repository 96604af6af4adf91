# A growth after an unreported reduction ended early

A lead of a tester of the core. It was shown in the simulator.

**Symptom.** `replicas` went from 5 to 3 and back to 5 while a shard could not report its finished reduction. The move back ended although one of the three voters had not heard of it. Two old disks could then have formed a quorum with that voter, when `status` promised the tolerance of five replicas.

**Cause.** A growth awaits every voter, but it was recognized by the last reported count, which was still 5.

**Fix.** No larger move supersedes a reduction that can still progress.

**Test.** `FiveReplicaTest.growthThatSupersedesAnUnreportedReductionAlsoAwaitsEveryVoter`.

**Cost.** A quickly reverted reduction deletes two replicas and copies them again.
