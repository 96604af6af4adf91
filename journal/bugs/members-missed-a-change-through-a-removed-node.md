# Members missed a schema change that a removed node had proposed

Found by the simulator: seed 7250167 at `aae46813`.

**Symptom.** A collection was created through a removed node that still ran. Every write to it through that node then got RETRY.
The seed is rare because its client must choose that node nine times in a row: one request to a member ends the state.

**Cause.** Only the proposer learned a new version of the metadata, and spread it by its heartbeats, which members ignore once it is removed.
The participants thus waited for a catalog that nothing sent them.

**Fix.** The node of the metadata shard's leader adopts each version once it is durable.

**Test.** `MetadataPropagationTest`.

**Cost.** No further message.
