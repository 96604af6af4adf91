# An import's check failed on a stored key with an extended year

`recheck-imports-5`, found by a tester of the import's checks.

**Symptom.** `import --replace` failed with "column k expects timestamp" if the table had a key in the year 12345.

**Cause.** The check converted stored keys by the rules for new input, which need the suffix `[extended-year]`.

**Fix.** `ImportTarget.Table` allows any year in a stored key.

**Test.** `ImportLockTest.keyWithAnExtendedYearIsComparedWithTheExport`. A first fix also added the suffix to the export's keys, which have it already.

**Cost.** None.

**Later.** An export now goes only into empty stores, and is invisible until it is published. The tests of merges and of the former lock [were replaced](../import.md#replaced-tests).
