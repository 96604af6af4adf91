# A scoped token's `import --abort` succeeded without effect

Entry: a lead on the clients. Found by a tester of the clients, in one probe.

**Symptom.** It exited with 0 and `aborted_imports 0`. The same token's catalog had no expiry policy, even for its own stores.

**Cause.** The filtered catalog had only tables and collections.

**Fix.** The command first asks for a change token, which needs `admin`. The catalog keeps the scope's policies, the feed's id and the shard map.

**Tests.** `TokenIsolationTest.scopedTokenIsToldThatItCannotAbortAnImport` and `catalogHasTheExpiryPoliciesOfTheScope`.

**Cost.** None.
