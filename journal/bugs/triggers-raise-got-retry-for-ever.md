# A trigger's `RAISE` with some codes got RETRY for ever

`postgres6-11`, found by a tester of the PostgreSQL connector.

**Symptom.** A `RAISE ... USING ERRCODE = 'insufficient_privilege'` gave RETRY on every resend.

**Cause.** The dry run classified an error by its SQLSTATE alone.

**Fix.** `DryRunErrors` classifies by origin. A `RAISE` is `BOUND_VIOLATED` with any code.

**Tests.** `UserCodeTest.raiseIsAVerdictWhateverItsCode`.

**Cost.** A `RAISE` with a code of class 22 or 54 was `TYPE_MISMATCH` or `TOO_LARGE`, against the docs, and is now `BOUND_VIOLATED`.
