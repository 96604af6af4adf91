# An expression stored a `$date` that no expression could read

`imports7-1`, found by a tester of the fixes for values and imports. The fix of `values7-2` caused it.

**Symptom.** On the built-in store, `math.greatest` of a `$date` and a time with microseconds committed. Every later run of that expression on the document aborted.

**Cause.** Any timestamp result was wrapped, but only whole milliseconds in the years 1 to 9999 are read as a date.

**Fix.** A result that cannot be read back aborts with `TYPE_MISMATCH`, on both stores.

**Test.** `RuleWriteTest.timestampThatNoDateRepresentsIsRejected`.

**Cost.** A caller must truncate such a time to milliseconds.
