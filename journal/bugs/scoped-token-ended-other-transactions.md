# A scoped token ended other tokens' transactions

Entry: `clients6-2`. Found by a tester of the clients.

**Symptom.** A step with another token's handle and an unknown column ended that transaction. A rollback ended another token's one-shot read.

**Cause.** Only a bound step carried the owner. The check that stands for an unbound step, or renews its lease, did not, and a one-shot read has none.

**Fix.** `CheckId` carries the owner, and the coordinator compares it before it renews or ends anything. Only an administrator rolls back a one-shot read.

**Tests.** `TokenIsolationTest.anotherTokenNeitherContinuesNorEndsATransaction` and `onlyAnAdministratorRollsBackAOneShotRead`.

**Cost.** A peer format of cluster version 7, so the first path closes at finalization.
