# A typed parameter conflicted with its JSON form

**Name:** `clients6-8`. **Found by** a tester of the clients.

**Symptom.** A request with an `Instant`, `LocalDate`, `UUID` or `byte[]` parameter got ID_CONFLICT when it was resent over HTTP.

**Cause.** A parameter has no column to convert it, so its wire type was hashed, and JSON can only write a string.

**Fix.** The strong hash of cluster version 7 covers the operation with such parameters as their text. The former hash is unchanged, so earlier outcomes stay comparable.

**Test.** `FingerprintTest.typedParameterEqualsItsText`.

**Cost.** An operation with such a parameter is bound twice.
