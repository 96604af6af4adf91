# One large update and two restarts broke the change stream for good

`mongodb-10`, found by a tester of MongoDB.

**Symptom.** After a `put` that changed 100,000 values below a long name, and two restarts within 5 s, every collection gave RETRY with "Tried to make oversized document".

**Cause.** The server builds an update's event with the full path of each changed value, and fails past a size. It skips the sessions that the fences name. After a restart
the fence named a new session, while the saved position was still before the update. The stream was then retried from that position for ever.

**Fix.** A fence also keeps its last eight sessions, and a node saves the position after its first poll. The position never moves back. The filter no longer reads
the update's description. An event that is too large all the same, such as another program's, counts as a gap: each collection stops until an operator accepts it.

**Tests.** `flushWhoseChangeEventIsTooLargeStopsNothingAfterTwoRestarts` and `foreignWriteWhoseChangeEventIsTooLargeCanBeAccepted` in `DeferredWritesTest`.

**Cost.** A fence has the new optional field `earlierSessions`.
