# A conditional compared its text branch as a number

Entry: `clients8-11`. Found by a tester of the clients.

**Symptom.** `(number != null ? number : code) == given` held for the text `007` and the parameter `7`, since the skipped branch was a `numeric`.

**Cause.** The comparison took its type from either branch.

**Fix.** It takes the type of the branch that was selected. A literal or a parameter takes that of the other branch, as in SQL: without that exception, `(a != null ? a : '0') == '0.00'` was false for a null.

**Tests.** `TextHeldEqualityTest.valueEqualsEachSpellingInChecksConditionsAndFilters`.

**Cost.** One small map for an operation whose conditional yields a text.
