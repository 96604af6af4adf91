# A backup fails if MongoDB needs more than 5 s for one page

`recheck2-imports-4`, found by a tester of imports and backups. **Open.**

**Symptom.** With MongoDB's large responses delayed for 15 or 20 s, a backup fails after 7 s with "Operation exceeded the timeout limit", although a replica has two minutes to read a page. Nothing is lost. With `timeoutMS=200000` in the URL, a delay of 95 s passes.

**Cause.** The read has the URL's `timeoutMS`, 5000 by default, and `ViewReader.scanView` turns its failure into the final `SNAPSHOT_LOST`.

**Suggested fix.** Give a backup's read the timeout of the page.

**Test.** `MongoBackupTimeoutTest.backupWaitsForAPageReadThatExceedsTheDefaultTimeout`, expected to fail.
