# One large former definition discarded all others

Entry: a lead without a script. Found by a tester of the fixes, by reading. No release had it.

**Symptom.** After a drop or rename in a table whose definition exceeds 1 MiB, resends across every earlier change got ID_CONFLICT.

**Cause.** The list of [former definitions](resend-after-a-drop-or-rename-conflicted.md) ended at the first one that did not fit.

**Fix.** Such a definition takes only the earlier ones of its own stores with it. Those must go, since a gap could hide [a reused name](reused-column-name-matched-another-request.md).

**Test.** `FormerDefinitionsTest.oversizeDefinitionDiscardsOnlyThoseOfItsOwnStore`.

**Cost.** None.
