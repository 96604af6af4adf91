# A member adopted the epoch of an expelled driver

A lead of a tester of the core. It was shown in the simulator.

**Symptom.** The driver of `cluster recover` failed just after it had stored its epoch, and a second recovery expelled it. After it had started again, a member with an empty disk or an old image took the driver's epoch, and the cluster refused that member for good. The driver did not report its expulsion.

**Cause.** Epochs were compared only by number, and both had the same.

**Fix.** An epoch supersedes another of its number if it expels that one's holder. Nodes ignore a superseded offer, and its holder stops as expelled.

**Test.** `ClusterRecoveryTest.memberTakesNoEpochThatAnExpelledDriverHasStoredAlone`.

**What remains.** An old image that reaches only the expelled driver still adopts its epoch. It is then refused, and needs an empty directory.
