# Rejected members timed out the valid writes of a busy document

`recheck-locks-4`, found by a tester of the fixes. The [larger write groups](convoy-on-busy-keys-after-an-outage.md) made it worse than in 0.3.0.

**How it showed.** A document's queue took 0.4 s, and a third of 100 appends a second were rejected. 40% of the valid ones failed, and their median was 4.2 s.

**Causes.** Each turn in the queue removed one rejected member, and a group had about 30. Once that was fixed, 1 to 4% were still refused on arrival:
the queue multiplied the hold time of a few interactive clients by the number of waiting one-shots.

**Fix.** The queue estimates committing and interactive waiters separately (`WaitEstimator`).
A participant continues a group's commands after a rejection, prepares nothing, and reports all rejected members. The others run again together and the
rejected ones alone, all at the group's position in the queues. The list is only a hint, since each outcome still comes from a later attempt.
TOO_LARGE and MongoDB's validation still reveal one member for each attempt. Large documents had [a further cause](rejected-edits-reloaded-a-large-document.md).

**What failed.** A mean over 64 holds instead of 8 still refused 16 of 1,000. Splitting a slow group after a rejection committed all valid writes, but was undone
(`recheck2-locks-2`, found by the tester of that fix): each part needed a replicated commit, which kept the queue slow, so after one stall of 1 s a document
with 1,000 appends a second and 10% rejections stayed in a convoy, and 26% of its valid appends failed.

**Tests.** `LockTableTest.slowInteractiveHoldersCauseNoEarlyRefusalOfCommittingRequests`, and the five `WriteGroupTest.frequent*` tests.
`WriteGroupTest.documentWithFrequentRejectionsRecoversFromAStall` fails if groups split.

**Cost.** One byte in each `Execute`. A group's attempt runs all of its commands although one was rejected.
