# Accepting a foreign write cancelled the detachment that waited for it

`mongodb6-5`, found by a tester of MongoDB.

**Symptom.** After the command that `collection detach` had named, the collection was managed and writable again.

**Cause.** The acceptance was published as `AttachCollection`, which cancels a running detachment.

**Fix.** `Acceptances.applyAcceptance` keeps the catalog's detachments.

**Tests.** `AcceptancesTest.acceptanceKeepsARunningDetachment`.

**Cost.** None.
