# One connection reset ended a restore or verification

`reports6-5`, found by a tester who followed users' reports.

**Symptom.** Both commands failed with "Premature end of Content-Length delimited message body", which named no object.

**Cause.** The SDK's retries end before the body is read.

**Fix.** A download continues at its offset, with up to four attempts without progress, and its error names the object.

**Tests.** `S3ObjectStoreTest.interruptedDownloadContinuesAtItsOffset`, `downloadWithoutProgressFailsWithTheObjectsName`.

**Cost.** None.
