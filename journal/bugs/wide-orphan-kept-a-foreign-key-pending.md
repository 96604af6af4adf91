# An orphan with more digits kept a foreign key pending for good

**Name:** `transactions6-9`. **Found by** a tester of transactions.

**Symptom.** The addition of a foreign key got UNKNOWN for ever if a child's decimal had more digits than the parent's key.

**Cause.** The check bound that value as a key of the parent, and retried the INVALID.

**Fix.** A value that the parent's key cannot hold is an orphan.

**Test.** `ForeignKeyTest.orphanWithMoreDigitsThanTheKeyUndoesTheAddition`.
