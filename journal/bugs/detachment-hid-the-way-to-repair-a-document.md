# A detachment waited for a repair that it refused

`values7-5`, found by a tester of the fix for unstorable documents.

**Symptom.** `collection detach` waited for an unstorable document, and asked for a put or delete, which got RETRY.

**Cause.** A detachment refuses all writes, and its message did not say how to end it.

**Fix.** The message names `collection attach`, which cancels the detachment. It still must wait, since MongoDB lacks a commit.

**Tests.** `DeferredWritesTest.committedValueThatBsonLacksIsReadableUntilAWriteRepairsIt` checks the message.

**Tried.** Admitting the repair would let a write follow another shard's flush check (R51).

**Cost.** The collection refuses writes until that command.
