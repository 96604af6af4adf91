# A foreign key was not enforced once its parent returned

**Name:** `postgres6-14`. **Found by** a tester of PostgreSQL.

**Symptom.** After `table detach` and `table attach` of a parent, the deletion of a referenced row committed, and new references got RETRY for good.

**Cause.** A deletion probes the children that its table lists, and an attached or created table listed none.

**Fix.** The change that records a table links every foreign key that names it, or is refused if the key types differ. The rows are then checked again (R168). The metadata shard's leader does the same for a parent that 0.6.0 left unlinked.

**Test.** `ReattachedConstraintTest.foreignKeyIsEnforcedOnceItsParentReturns` and the two other tests of a parent; `ConstraintRepairsTest`.
