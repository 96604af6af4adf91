# A detachment moved a sequence of odd numbers to the even ones

`clients7-6`, found by a tester of the clients and connectors.

**Symptom.** With `INCREMENT 2` and a stored key of 10, the sequence returned 12, 14 and 16 after a detachment.

**Cause.** `setval` got the highest stored value.

**Fix.** A sequence moves only by whole increments.

**Tests.** `SequenceTest.detachmentKeepsTheStepsOfASequence`.
