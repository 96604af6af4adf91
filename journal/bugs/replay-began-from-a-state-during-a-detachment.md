# A replay began from a state during a detachment, and never ended

Found by the simulator, with seed 750003113. No release had it.

**Symptom.** MongoDB returned to a state between the start and the end of a detachment. The shard raised that state's fence, and then stopped for good at a change of the detached collection.

**Cause.** Only the start of a detachment ended the range of states that a replay accepts. In the simulator, a neighboring attachment had hidden this until [such states became replayable](state-before-an-attachment-stopped-every-collection.md).

**Fix.** The end of a detachment does so too. The shard leaves such a state untouched, and resumes when the latest one is back.

**Test.** `DeferredWritesTest.stateFromDuringADetachmentIsLeftAsItIsUntilTheLatestReturns`.

**Cost.** A state from during a detachment stops the shard even if it has all writes to that collection.
