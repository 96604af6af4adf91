# Strings with unpaired surrogates compared equal

**Name:** `transactions6-4`. **Found by** a tester of transactions.

**Symptom.** A condition found two document strings equal that were cut inside different emoji, and both equal to one with `?`.

**Cause.** The comparison encoded them as UTF-8, which replaces an unpaired surrogate.

**Fix.** Strings compare by code point.

**Test.** `EvaluatorTest.unpairedSurrogatesAreDistinct`.
