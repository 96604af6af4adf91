# Outdated probe answers stopped the cluster at each election

A tester's lead, reproduced in the simulator. A regression of [the notice about an unknown term](current-disks-hid-the-aborts-of-old-images.md), which no release had.

**Symptom.** After a reboot, a coordinator replica lost its peers before its probe had ended, and they resumed without it. At that shard's next election, the nodes reported a lost commit and refused all transactions.

**Cause.** The replica compared the peers' last answers, which never expire, with a term that another member had recorded since.

**Fix.** It sends the notice only while a majority, itself included, has answered within two election timeouts. Any majority has a log with each committed term.

**Test.** `LateAnswerTest.replicaWithOutdatedProbeAnswersReportsNoLossAtAnElection`.

**Cost.** A replica that loses its majority within the first second of a true suspicion sends no notice until that returns.
