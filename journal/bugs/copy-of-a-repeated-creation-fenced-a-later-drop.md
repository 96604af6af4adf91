# The copy of a repeated creation fenced a later drop

Entry: `core2-2`. Found by a tester of histories. No release had it.

**Symptom.** A sole client repeated a creation, resent it past a paused node, and took a token for a drop. The node resumed, and the drop got STALE_CHANGE.

**Cause.** A request that alters nothing was not logged by its id, so each copy wrote a new fence.

**Fix.** The change log keeps receipts for the last 256 such requests, and a copy with a receipt writes no fence.

**Rejected.** Skipping the fence for every old token is unsafe: a node without the metadata issues old tokens to new requests, and a delayed drop would then pass.

**Test.** `DelayedChangeTest.delayedCopyOfARepeatedCreationFencesNoLaterToken`.

**Cost.** Up to 256 more entries in the metadata.
