# A read token stopped writers from inside another token's transaction

Entry: `clients6-3`. Found by a tester of the clients.

**Symptom.** It sent a scan under the handle of a `write` token's transaction, whose locks are not preempted. No write of the table committed.

**Cause.** Only tokens with a scope had an owner id.

**Fix.** Every token has one, and every token below `admin` must match it (R151).

**Tests.** `TokenIsolationTest.anotherTokenNeitherContinuesNorEndsATransaction`.

**Cost.** It holds from finalization, since a gateway of 0.6.0 begins transactions without an owner. An application cannot change its token within a transaction, and `transaction abort` of a read without an id needs `admin`.
