# A read token filled a lock's queue, and a writer was refused

Entry: a lead on the clients. Found by a tester of the clients, in one probe.

**Symptom.** One batch of 3,000 reads waited for a locked row, and a writer got OVERLOADED.

**Cause.** All waiters counted against `lock_queue_limit`.

**Fix.** Preemptible waiters count only against each other.

**Tests.** `PreemptionTest.readersThatFillAQueueLeaveRoomForAWriter`.

**Cost.** A queue can reach twice its limit.
