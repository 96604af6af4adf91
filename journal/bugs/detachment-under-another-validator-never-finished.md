# A detachment under another validator never finished

`mongodb6-17`, found by a tester of MongoDB.

**Symptom.** The command stayed UNKNOWN with "Document failed validation", and every later `collection attach` got the same error.

**Cause.** The removal of `_twofold` obeyed the owner's validator, and an attachment first finished all detachments.

**Fix.** The removal bypasses validators. Each marker is handled by itself, its failure names its collection, and an attachment waits only for its own name.

**Tests.** `DetachmentTest.detachmentFinishesUnderAValidatorThatADocumentFails`.

**Cost.** None.
