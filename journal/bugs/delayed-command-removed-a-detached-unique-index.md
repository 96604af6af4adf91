# A delayed command of an attachment removed a detached collection's unique constraint

`mongodb6-19`, found by a tester of MongoDB.

**Symptom.** A `collMod` that was held up in the network arrived after the detachment, and made the index non-unique for good.

**Cause.** Nothing looked at a collection after its detachment.

**Fix.** The markers stay. For 15 minutes after a detachment, each change of a definition makes the first shard's leader restore the marked indexes and remove Twofold's own validator. A sender that was paused for longer restarts that period itself.

**Tests.** `DetachmentTest.commandOfAnAttachmentThatArrivesAfterTheDetachmentIsUndone`.

**Cost.** The constraint is missing until the next check of the change stream, and a duplicate from then keeps it non-unique, with a warning. An owner who makes that index non-unique within the 15 minutes is overruled.
