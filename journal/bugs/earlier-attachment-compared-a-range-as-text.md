# An earlier attachment compared a user's range as text

The remainder of [equal values that differed as text](equal-values-differed-as-text.md).

**Symptom.** In a table that was attached before cluster version 7, a check took `[1.0,2)` and `[1,2)` of a user's range type for different values.

**Cause.** That catalog has only the type's name, and such a type counted as an enum.

**Fix.** From cluster version 7 on, the metadata shard's leader inspects each table that has such a type, once for each attachment, and records what a new attachment would.

**Tests.** `OrdinaryTypesTest.rangeOfAnEarlierAttachmentIsNotComparedAsText`.

**Cost.** Comparisons of such a column are INVALID from about a second after the finalization, and a unique index on it aborts new entries, as for a new attachment.

**Copies.** The copy of such a column from an earlier backup or export has no PostgreSQL to ask. It now refuses an operand, or a value of a unique index, that has the form of a range, unless it has labels (`TextHeldEqualityTest.copiedRangeOfAnEarlierAttachmentIsNotComparedAsText`).

**Impossible.** An enum with the label `1.0` and an extension's number type of the same name give the same backup. `1` differs from that value in the first, and equals it in the second. Refusing both would stop every comparison of an enum in those copies.
