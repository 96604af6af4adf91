# An import refused a null mark that a trigger replaces

**Names:** `stores10-5` and `tools10-2`. **Found by** two testers of the fixes. [The refusal of a mark for a literal default](null-mark-became-a-default.md) caused it.

**Symptom.** `import --null` refused the mark in a `tsvector NOT NULL` that an insert trigger sets.

**Cause.** It refused the mark in every `NOT NULL` column that is held as text.

**Fix.** A computed column refuses it only if the catalog has a constant default for it.

**What failed.** Before cluster version 7 the catalog has no such default, so the first fix took the mark for it again. Until the finalization, every such column refuses the mark, as in 0.6.0.

**Tests.** `AttachedImportTest.nullMarkLeavesATextHeldColumnToItsTrigger` and `CsvNullMarkTest`.

**The remainder.** A literal of over 1,024 bytes, or one that the catalog had no room for, counted as computed, so the mark became that default. From cluster version 8 on, `SqlTraits.changedDefault` records that such a literal exists (`UnrecordedDefaultTest.nullMarkIsNotALongLiteralDefault`).
