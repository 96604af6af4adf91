# An import gave an attached `text` column the source's type

`operator10-2`, found by a tester of the operator's tools. **Partly open.** No release has it.

**Symptom.** An export with a `numeric(24,2)` went into an attached table with `text` there. Later puts stored `007` as `7.00`, and other strings were aborted.

**Cause.** The publication gave the source's comparisons to every plain string column, as if the import had created its table.

**Fix.** It skips attached tables.

**Test.** `AttachedImportTest.attachedTextColumnGetsNoTypeOfTheExport`.

**Cost.** None.

**Open.** A table that was created through Twofold before the import still gets them: it cannot be told from one that an aborted import has left. In one run on real processes, its `string` column then stored `007` as `7.00`, although the command had said that new writes lack the type `numeric`.
