# Enum labels filled the catalog

`stores9-4`, found by a tester of the stores. [The sort keys](lookup-ordered-a-later-number-as-text.md) caused it.

**Symptom.** With 1,200 columns of an enum with 4 KB of labels, the finalization took the catalog past 4 MiB, and no store could be created. A new attachment of such tables was refused.

**Cause.** Each column had a copy of the labels, indexed or not, and `ComparedTypeRecorder` checked no limit.

**Fix.** `EnumLabelLimits`. An attachment and the recorder add the labels of unindexed columns only while the catalog stays within 256 KiB, and those of indexed columns only within its limit. `add-index` first records the labels that it needs. Its check of the limit counts the index's own copy of them, which the first fix had missed.

**Tests.** `SortKeyLimitTest.labelsOfUnindexedColumnsDoNotFillTheCatalog` and `CatalogLimitsTest.additionOfAnIndexCountsItsCopyOfTheEnumLabels`.

**Cost.** An index orders an enum by its text, as in 0.6.0, if the labels do not fit, or if it is added to a restored or imported column whose labels were omitted.
