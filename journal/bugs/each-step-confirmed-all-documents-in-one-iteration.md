# Each step confirmed all of its transaction's documents in one loop iteration

Entry: the elections in `stress-5`. Found by a developer who reran that script on a busy machine.

**Symptom.** A transaction of several hundred thousand documents got LOCK_LOST. Even on an idle machine, with no collection pause over 47 ms, the nodes reported slow links during its steps.

**Cause.** Every step checks the versions of all documents that the transaction has used. One callback started all of those reads.

**Fix.** It starts 4,096 in each iteration, as the prepare does.

**Test.** `LoopStallTest.stepConfirmsManyEarlierDocuments`.

**What remains.** With three nodes and two busy loops on two cores, all four attempts still got LOCK_LOST, before and after the fix. The nodes then paused for up to 1.2 s
to collect garbage. Peers cannot tell such a node from a stopped one, so they elect another leader, and RETRY is the promised answer.
No deterministic test shows this remainder. The defect is the length of the collector's pause, which depends on the cores that other programs leave, and the simulator has no collector.
A simulated pause of 1.2 s is an ordinary fault, after which a test must expect an election and the loss of unprepared locks.

**Cost.** None. A step's total work still grows with the size of its transaction.
