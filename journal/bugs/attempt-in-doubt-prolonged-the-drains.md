# An attempt in doubt prolonged the drains of a split

A lead of a tester of growth, reproduced in the simulator. It is open.

**Symptom.** A row shard was split while the commit of one prepared attempt could not reach it. Reads of another key were paused 50 times, for up to 2.6 s and for 69 of 129 simulated seconds. The split was then dropped with its reason. Nothing was lost.

**Cause.** A seal needs a shard without attempts (R62), and each drain waits 50 ms longer than the one before, for large transactions and slow databases.

**Not tried.** Starting no drain while an attempt has been prepared for seconds. A participant does not report that age to its split.

**Test.** `SplitFaultTest.attemptInDoubtPausesNoOtherKeyForLong` is expected to fail.
