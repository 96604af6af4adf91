# An imported row could overtake the row that it references

Entry: a lead on imports. Found by a tester's reading of the code, and then shown by its test.

**Symptom.** A valid file for a table that references itself could stop with a violation.

**Cause.** Sixteen batches ran at once.

**Fix.** For such a table they run one at a time.

**Tests.** `FileImportTest.batchesOfATableThatReferencesItselfRunOneAtATime`.

**Cost.** That import is slower; it was not measured.
