# Rejected members timed out the valid writes of a busy document

`recheck-locks-4`, found by a tester of the fixes. The [larger write groups](convoy-on-busy-keys-after-an-outage.md) made it worse than in 0.3.0.

**How it showed.** A document's queue took 0.4 s, and a third of 100 appends a second were rejected. 40% of the valid ones failed, and their median was 4.2 s.

**Causes.** Each turn in the queue removed one rejected member, and a group had about 30. Once that was fixed, 1 to 4% were still refused on arrival:
the queue multiplied the hold time of a few interactive clients by the number of waiting one-shots.

**Fix.** After a rejection a group splits, by the rejected member's index and the time that it has taken, into at most 32. In a fast queue it stays whole.
The queue estimates committing and interactive waiters separately (`WaitEstimator`). All valid writes now commit, with a median of 1.8 s.

**What failed.** A mean over 64 holds instead of 8 still refused 16 of 1,000.

**Tests.** `WriteGroupTest.frequentRejectionsInASlowQueueTimeNoMemberOut` and `LockTableTest.slowInteractiveHoldersCauseNoEarlyRefusalOfCommittingRequests`.

**Cost.** Each part of a split group needs its own prepare and commit record.
