# The resend of an earlier release's commit with an extended year got ID_CONFLICT

`operator-10`, found by a tester of upgrades.

**Symptom.** 0.2.0 committed a timestamp such as `+12345-01-01T00:00:00Z`. After an upgrade, a restore or an import, the same request got ID_CONFLICT instead of `duplicate`.

**Cause.** The request no longer binds, so it has no fingerprint, and an unbound request under a decided id is a conflict.

**Fix.** If a one-shot request with such a timestamp does not bind and its id has an outcome, the gateway sends it in the spelling of imports (`ExtendedYears`), which binds to the stored value.
Under an undecided id it stays INVALID.

**Test.** `ExtendedYearResendTest`.
