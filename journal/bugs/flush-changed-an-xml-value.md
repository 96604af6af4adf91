# A write to another column changed an `xml` value

**Names:** `tools10-3` and `tools10-1`. **Found by** a tester of the fixes. No release has it, except for an array.

**Symptom.** A `row.add` removed the declaration of an `xml` in the same row, and one leading newline. The import of an export with such a value was refused as a rounding.

**Cause.** [The fix for `inet`](inet-was-read-with-a-netmask.md) read `xml` through its output function too, which drops both. A flush writes the whole row from the text that was read.

**Fix.** `xml` is read through its cast to text again, which is exact.

**Tests.** `OrdinaryTypesTest.updateOfAnotherColumnKeepsAnXmlValue` and `ImportRoundingTest.otherSpellingOfAValueIsImported`.

**Cost.** None.

**An `xml[]`** lost its declarations too, since its cast prints the elements through that output function. It is now read through `text[]`. An existing index holds the former text, so an indexed column is read as before until the finalization has rebuilt that index.
Tests: `OrdinaryTypesTest.updateOfAnotherColumnKeepsTheDeclarationsInAnXmlArray`, `writtenXmlArrayKeepsItsDeclarations` and `IndexSortTypeTest.finalizationOrdersALaterJsonbByItsValue`.
