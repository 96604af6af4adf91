# A replay at its limit of deferred changes never ended

`stores9-1`, found by a tester after [states before an attachment became replayable](state-before-an-attachment-stopped-every-collection.md). No release had it.

**Symptom.** A stopped collection had over 20,000 changes or 48 MiB to replay. After the acceptance, `status` said "it has rejected an earlier one", and all collections of the shard stayed down.

**Cause.** A change of a document with a deferred change had to be deferred too, which the limit refused. No flush lowers that count during a replay.

**Fix.** At the limit, the replay writes such a document's deferred changes with the later ones, and then removes them from the unflushed ones. If MongoDB rejects that write, the replay waits and names the real cause.

**Test.** `DeferredWritesTest.replayAtItsDeferralLimitContinuesAfterTheAcceptance`.

**On real processes.** The tester's script used a state from before an attachment, which stops the shard again. With a foreign write to the older state instead, and the same 24,000 documents, the replay never ends at `afd53a87`. At `1dbd3c6e` both collections serve after the acceptance.

**Cost.** None.
