# A write to another column changed an `xml` value

**Names:** `tools10-3` and `tools10-1`. **Found by** a tester of the fixes. No release has it, except for an array.

**Symptom.** A `row.add` removed the declaration of an `xml` in the same row, and one leading newline. The import of an export with such a value was refused as a rounding.

**Cause.** [The fix for `inet`](inet-was-read-with-a-netmask.md) read `xml` through its output function too, which drops both. A flush writes the whole row from the text that was read.

**Fix.** `xml` is read through its cast to text again, which is exact.

**Tests.** `OrdinaryTypesTest.updateOfAnotherColumnKeepsAnXmlValue` and `ImportRoundingTest.otherSpellingOfAValueIsImported`.

**Cost.** None.

**Open.** The cast of an `xml[]` prints its elements through that output function, so a flush drops their declarations. A fix needs another text for such arrays, which would change what reads return. `OrdinaryTypesTest.updateOfAnotherColumnKeepsTheDeclarationsInAnXmlArray` is expected to fail.
