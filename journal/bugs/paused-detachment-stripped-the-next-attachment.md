# A node that was paused in a detachment stripped the next attachment

`mongodb6-4`, found by a tester of MongoDB.

**Symptom.** The resumed node removed the new validator, and the versions and write times of managed documents.

**Cause.** It checked the registration once, and its commands named only the UUID, which attachments share.

**Fix.** `CollectionHandBack` reads a batch of `_twofold` fields, then reads the registration linearizably, and then removes each field by a compare-and-set on its value. No later attachment has those values. A `collMod` cannot be conditional, so each follows a check, and `requireIntact` undoes a late one, for unique indexes too. Markers change only for their own collection id.

**Tests.** `DetachmentTest.nodeThatPausesInADetachmentLeavesTheNextAttachmentIntact`, with a pause after each check.

**Tried.** A transaction on the marker would fence too, but a node that pauses inside it blocks the others for a minute.

**Cost.** One update for each document, in place of one command. A late `collMod` lasts until the next check of the change stream. That window cannot be closed, since the server executes a command whose sender has given up. Foreign writes in it are detected as usual, and rejected flushes are retried.
