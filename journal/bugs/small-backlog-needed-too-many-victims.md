# A small backlog needed too many victims

**Found by** a review of the tests that had been changed.

**Symptom.** `RepeatedDeadlockTest` allows a victim for one key in four. Its keys had gone from 100 to 200 when the threshold for ordering all one-shots rose from 4 to 32 deadlocks. With 100 keys there were 35 victims.

**Fix.** The threshold is 20, and the test has both sizes.

**Test.** `RepeatedDeadlockTest.backlogOnManyKeysNeedsNoVictimForEachKey`.

**Cost.** A burst of 21 to 32 deadlocks on different documents now also orders the shard's one-shots for 3 s. That was not measured.
