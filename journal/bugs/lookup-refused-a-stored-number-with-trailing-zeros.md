# A lookup refused a stored number with many trailing zeros

A lead of a tester of the stores. [The sort keys](lookup-ordered-a-later-number-as-text.md) caused it.

**Symptom.** A `numeric` with 5,000 trailing zeros had an index entry, but a lookup by the text that a read returned was INVALID with `TOO_LARGE`.

**Cause.** The limit was checked on the key as it is spelled, which only the fingerprint uses.

**Fix.** `ScanRange` checks the key and the bounds in the encoding of the entries. Fingerprints are unchanged.

**Test.** `SortKeyLimitTest.lookupAcceptsTheStoredTextOfANumberWithManyTrailingZeros`.

**Cost.** A lookup in an index with sort types encodes its key once more.
