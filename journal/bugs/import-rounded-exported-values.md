# An import rounded exported values to a narrower type

`operator10-1`, found by a tester of the operator's tools. Release 0.6.0 has it too.

**Symptom.** An export went into an attached table with `numeric(24,2)`, `timestamptz(0)`, `real` or `interval year` in place of the source's wider type. The import succeeded, and 1.2345 had become 1.23.

**Cause.** The comparison of the schemas omits the PostgreSQL types, whose modifiers the catalog mostly lacks. A value that the dry run changed was rejected only in a generated column.

**Fix.** The values are compared. The command refuses one that it would round itself, for a `real` or the copy of a `numeric`, before it writes. The row shard rejects one that the dry run has changed, unless that is or may be another spelling (`TextHeldType.isOtherValue`).

**Rejected.** Refusing every changed text: a restored table holds ranges and other values as its clients spelled them, and could not return to PostgreSQL.

**What failed.** The check refused an `xml` with a declaration, [which reads had dropped](flush-changed-an-xml-value.md).

**Tests.** `ImportRoundingTest`, `OtherValueTest`.

**Cost.** Such an import needs a wider column. The row shard's check needs cluster version 7.

**The remainder** (`tools10-4`). The row shard missed a loss if Twofold could not parse the exported text as the target's type, as a `timetz` for a `time`: it does not know the source's type.
The command does. If the types differ, `ExactInputs` admits a value only if the shard's comparison can parse it, or the target's input function is known to lose nothing. A `json` with a repeated member does not go into a `jsonb`.
The name of a user's type does not tell its precision, so there the shard rejects any change of the text. Tests: `valueThatAnotherTypeWouldTruncateIsRefusedBeforeTheImportBegins` and `narrowerDomainWithTheSourcesNameStopsTheImport`.

**Its cost.** Some harmless conversions are refused too, such as an unprinted spelling of a `tsrange` in a `text`. The error names the import of the single file, which converts as `COPY` does.
