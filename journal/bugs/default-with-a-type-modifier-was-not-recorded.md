# A literal default with a type modifier was not recorded

A lead of testers of the clients and of the operator's tools.

**Symptom.** The attachment took the literal default of an `interval(0)` column for a computed one, which a restore or import drops.

**Cause.** PostgreSQL prints that literal with its modifier, which the pattern of a literal lacked.

**Fix.** The pattern admits a modifier.

**Tests.** `UserCodeTest.literalDefaultOfATypeWithAModifierIsRecorded`.
