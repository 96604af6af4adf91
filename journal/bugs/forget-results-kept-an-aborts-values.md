# `forget-results` kept the values in an abort's message, and a split's copy

Entry: `clients6-17`. Found by a tester of the clients.

**Symptom.** After the command, a resend of a failed check still quoted the erased address. The docs also said that a split's copy stays.

**Cause.** Only a commit's results were deleted, and only on the id's own shard.

**Fix.** An abort's message is replaced. The gateway repeats the request on every shard that a split has copied. After `outcome_retention`, the messages of unique indexes, foreign keys and types are now removed like those of checks.

**Tests.** `ForgetResultsTest.errorOfAnAbortIsDeletedOnBothShardsOfASplit`.

**Cost.** The call needs those shards to serve. More aborted ids without a time are rewritten, twice each.
