# An import rounded exported values to a narrower type

`operator10-1`, found by a tester of the operator's tools. Release 0.6.0 has it too.

**Symptom.** An export went into an attached table with `numeric(24,2)`, `timestamptz(0)`, `real` or `interval year` in place of the source's wider type. The import succeeded, and 1.2345 had become 1.23.

**Cause.** The comparison of the schemas omits the PostgreSQL types, whose modifiers the catalog mostly lacks. A value that the dry run changed was rejected only in a generated column.

**Fix.** The values are compared. The command refuses one that it would round itself, for a `real` or the copy of a `numeric`, before it writes. The row shard rejects one that the dry run has changed, unless that is or may be another spelling (`TextHeldType.isOtherValue`).

**Rejected.** Refusing every changed text: a restored table holds ranges and other values as its clients spelled them, and could not return to PostgreSQL.

**What failed.** The check refused an `xml` with a declaration, [which reads had dropped](flush-changed-an-xml-value.md).

**Tests.** `ImportRoundingTest`, `OtherValueTest`.

**Cost.** Such an import needs a wider column. The row shard's check needs cluster version 7. A `jsonb` still drops a repeated member of a `json`, whose type the command names.

**Open** (`tools10-4`, found by a tester of the fix). The check misses a loss if Twofold cannot parse the exported text as the target's type: a `timetz` for a `time`, a range, an array of a domain, an extension's type, or `10:00:00.60`. The row shard does not know the source's type, and so cannot tell that from another spelling. `ImportRoundingTest.offsetThatTheTypeWouldDropStopsTheImport` is expected to fail.
