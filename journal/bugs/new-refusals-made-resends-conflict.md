# New refusals made resends conflict

**Name:** `values7-3`. **Found by** a tester of the fixes to values.

**Symptom.** A request that 0.6.0 had committed got ID_CONFLICT after the upgrade, if it ordered a type that is held as text, added to a computed default, spelled a column by a subtraction, or had a parameter that is out of range.

**Cause.** The binding for comparisons relaxed only NOT NULL, so each refusal of this release applied to it too.

**Fix.** That binding skips these refusals. The digests of a committed transaction's steps now come from the strong hash, so they also match across interfaces. A conflicting request with a zero parameter is compared again for each choice of the zeros that were `-0.0`, of which 0.6.0 made a `float64`. That takes up to 31 round trips, since zeros after the fifth take its sign. Still open: a request with a parameter of over 100 characters, or with both signs among its fifth and later zeros, gets ID_CONFLICT with the `outcome`, since the gateway no longer sees the spelling.

In the other direction, a node of 0.6.0 binds such a JSON parameter as a `float64`, so a resend through it conflicts with what 0.7.0 decided. Binding it like that until the finalization would keep [the inexact arithmetic](negative-zero-parameter-made-arithmetic-inexact.md), which is worse.

**Test.** `ComparedRequestTest`. Its `sixZerosMatchAnEarlierRequestWhoseLastZeroWasNegative` and `negativeZeroOfAnEarlierReleaseMatchesAZeroBeforeTheFinalization` are expected to fail.
