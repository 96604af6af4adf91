# Idle transactions of a read token stopped every writer

Entry: `clients6-1`. Found by a tester of the clients.

**Symptom.** About 1,750 open transactions of 300 gets, with leases of ten minutes, made every write get OVERLOADED.

**Cause.** A small reservation could fill the whole pool of open transactions, whoever made it. Only a lock conflict preempted a reader, and no writer got as far as a lock.

**Fix.** A preemptible attempt's small reservations stop at three quarters of the pool. An idle one also ends, on its participants and on its coordinator, once that node has refused memory since its latest step, which makes room for large writes.

**Tests.** `PreemptionTest.readersLeaveMemoryForWriters` and `idleReaderReleasesItsMemoryAfterAShortage`.

**Rejected.** A fixed share for all readers must hold one read of 32 MiB, which on a heap of 512 MiB is all that large writes may use.

**Cost.** On a node that is short of memory, a read token's interactive transaction can get LOCK_LOST between two steps. A large write can be refused until the next sweep, for about 250 ms.
