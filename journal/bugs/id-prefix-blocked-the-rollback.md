# A token's id prefix kept nodes of 0.6.0 from reading `token-hashes`

Entry: `stores7-3`. Found by a tester of the fixes.

**Symptom.** After a scoped token was issued, such a node ignored each later revocation, and did not start again.

**Cause.** The fix of `clients6-9` added a field, and 0.6.0 refuses a file with an unknown one.

**Fix.** The field is `table:ids=PREFIX`, which 0.6.0 takes for a table that cannot exist.

**Tests.** `TokenRecordTest`.

**Cost.** None.
