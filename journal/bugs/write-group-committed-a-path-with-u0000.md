# A write group committed a path with U+0000 on MongoDB

Entry: `core4-1`. Found by a tester of histories. It is a remainder of [`core3-5`](write-group-committed-a-write-that-mongodb-cannot-store.md). Release 0.3.0 has it too.

**Symptom.** In a batch of `set /first`, `set /x/a\u0000b` and `set /x`, all three committed. Alone, the second aborts with TYPE_MISMATCH. The stored document was valid.

**Cause.** An edit's value was validated, but the member names that its path creates were checked only in the final body, from which the third write had removed them.

**Fix.** `BsonMapping.validateEdit` checks the path of each `set` and `append`.

**Test.** `BsonMappingTest.editThatCreatesAnUnstorableNameIsRefused`.

**Cost.** A single transaction that sets such a name and then removes it with `set` or `unset` now aborts too, as it does for an unstorable value.
