# A sequence repeated a value after a standby's promotion

`transfer6-14`, found by a tester of the transfers.

**Symptom.** A lagging standby was promoted. The replay restored an order, `next-values` returned its key again, and a put overwrote it.

**Cause.** Any node called `nextval`, and nothing was logged.

**Fix.** `SequenceServer`, on the leader of shard `row-0`, draws one request at a time, and logs each sequence's last value before it answers. A draw that does not exceed that value moves the sequence past it and is repeated. This covers values that were returned but never written, which the highest stored key would miss.

**Tests.** `SequenceTest`: `valueDoesNotRepeatAfterAStandbysPromotion`, `cyclicSequenceStartsAgain`.

**Cost.** `next-values` needs that shard's leader, and waits for a write to its log. The cluster runs one draw at a time, of up to 10,000 values. `ALTER SEQUENCE ... RESTART` no longer sets it back. The message belongs to cluster version 7, so values that were drawn before the finalization are not covered.
