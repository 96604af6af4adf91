# A moved node counted as settled without its lease

A lead from a reading of the lease, reproduced in the simulator.

**Symptom.** `cluster wait` returned while a moved node still observed its former record, so its shards could not use the database there. A script could move the next node meanwhile.

**Cause.** Only a replica that was still probing reported the wait.

**Fix.** Each replica of the node reports it as a warning until the record has expired.

**Test.** `IsolatedCopyTest.nodesMoveAndMoveBackAsSoonAsTheClusterIsSettled`.

**Cost.** `cluster wait` takes about 3 s after a move.
