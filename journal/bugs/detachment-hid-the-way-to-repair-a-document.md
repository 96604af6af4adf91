# A detachment waited for a repair that it refused

`values7-5`, found by a tester of the fix for unstorable documents.

**Symptom.** `collection detach` waited for an unstorable document, and asked for a put or delete, which got RETRY.

**Cause.** A detachment refuses all writes, and its message did not say how to end it.

**Fix.** A detachment is refused at its start if a shard reports such a document of its collection. If it meets one later, its message names `collection attach`, which cancels it.

**Tests.** `MongoRestrictionsTest.detachmentIsRefusedUntilARejectedDocumentIsRepaired`. `DeferredWritesTest.committedValueThatBsonLacksIsReadableUntilAWriteRepairsIt` checks the message.

**Tried.** Admitting the repair would let a write follow another shard's flush check (R51).

**Cost.** A shard reports one problem at a time, so another one can hide the document. The collection then refuses writes until that command.
