# A detachment left the validator of an unfinished attachment

`mongodb6-18`, found by a tester of MongoDB.

**Symptom.** After one lost request, `collection detach` succeeded, and the owner's inserts still failed.

**Cause.** Only registered collections were handed back, and the registration is an attachment's last step.

**Fix.** A `guarded/NAME` marker precedes the validator. A marked collection that is in neither the catalog nor the registration is handed back. So is an attached one that 0.6.0 has left with the validator.

**Tests.** `DetachmentTest.collectionThatWasGuardedButNeverRegisteredIsHandedBack` and `guardThatAnEarlierReleaseLeftBehindIsRemoved`.

**Cost.** Three more commands for each new collection. One that is dropped before its registration is handed back, not dropped.
