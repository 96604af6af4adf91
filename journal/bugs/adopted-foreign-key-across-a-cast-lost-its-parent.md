# An adopted foreign key across a cast lost its parent

The remainder of `reports6-6`, found by a tester of the reports.

**Symptom.** A `timestamptz` column referenced a `timestamp` key, or a `real` one a `double precision` key. The deletion of a referenced row committed.

**Cause.** Only a new attachment refused such a key. One that 0.6.0 had adopted stayed, and so did one whose column was altered and then accepted.

**Fix.** Each inspection compares the base types of such a key's columns. While they differ, both tables refuse writes, and `status` names the key. Reads, flushes and the detachment go on.

**Test.** `TextHeldEqualityTest.foreignKeyAcrossACastKeepsItsParentUntilTheDetachment`.

**Cost.** Both tables are read-only until they are detached, also if every row happens to match.

A tester of the upgrade noted the same for a unique index with `bpchar_ops` that 0.6.0 had adopted, which admitted both `'a'` and `'a '`. Its table now refuses writes likewise: `uniqueIndexThatIgnoresTrailingSpacesAdmitsNoDuplicate`.
