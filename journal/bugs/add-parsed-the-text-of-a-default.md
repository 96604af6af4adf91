# An add that creates its row parses the text of a default

**Found by** the developer who fixed [`tables9-1`](planning-of-a-default-refused-valid-inserts.md), in a search for the same mistake. Open. Release 0.6.0 aborted [every such add](add-with-create-met-a-computed-default.md).

**Symptom.** A `row.add` with `create` adds to a column whose default calls a function with an ambiguous overload. If the row is absent, it aborts with "function is not unique". By reading, it gets RETRY if the function's schema lacks USAGE. Nothing is written.

**Cause.** `TableCopy.computeDefaults` evaluates the default's printed text, since the default alone need not satisfy the column's rules.

**Why it is open.** Only a write evaluates a stored default, and a write applies the checks of domains and the generated columns. An earlier version wrote the default alone, and [rejected valid adds](add-to-a-narrow-default-halted-a-quorum.md).

**Test.** `UserCodeTest.addCreatesARowFromADefaultWhoseTextIsAmbiguous` is expected to fail.
