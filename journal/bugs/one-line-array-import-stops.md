# The import of a one-line JSON array stopped after 250 records

`user-1`, found by a tester of first use.

**Symptom.** A file from `mongoexport --jsonArray` failed with ID_CONFLICT at its second batch, on every run.

**Cause.** A batch's id derived from its first line number, which was 1 for all.

**Fix.** Later batches of one line add their index to the id. The first keeps its id, so a stopped import resumes.

**Test.** `ImportCommandTest.arrayOnOneLineIsImportedInSeveralBatchesAndResumes`.
