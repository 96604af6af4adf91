# `collection attach` checked an older state of MongoDB

A lead of a tester of MongoDB.

**Symptom.** While the shards were stopped because MongoDB had lost writes, `collection attach` checked that state and recorded the collection. The latest state, once it was back, had never been checked.

**Cause.** Only PostgreSQL's attachments asked for the shards' reports.

**Fix.** `CollectionAttacher` refuses with RETRY while a document shard reports lost writes. A single stopped collection still allows the attachment of another.

**Test.** `DocumentReplayTest.olderStateThatNoReplayCoversTakesNoAttachment`.

**Cost.** None.
