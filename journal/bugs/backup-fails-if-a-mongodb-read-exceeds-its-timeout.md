# A backup fails if MongoDB needs more than 5 s for one page

`recheck2-imports-4`, found by a tester of imports and backups.

**Symptom.** With MongoDB's large responses delayed for 15 or 20 s, a backup fails after 7 s with "Operation exceeded the timeout limit", although a replica has two minutes to read a page. Nothing is lost. With `timeoutMS=200000` in the URL, a delay of 95 s passes.

**Cause.** The read has the URL's `timeoutMS`, 5000 by default, and `ViewReader.scanView` turns its failure into the final `SNAPSHOT_LOST`.

**Fix.** The queries of a backup's page have the page's timeout, unless `timeoutMS` is longer. They have their own reply permits, so a slow one delays no transaction.
A longer timeout for all snapshots was rejected: their reads would hold the node's read memory long after their requests had ended.

**Test.** `MongoBackupTimeoutTest.backupWaitsForAPageReadThatExceedsTheDefaultTimeout`.

**Cost.** During a backup, a node can hold twice as many replies of MongoDB. A backup takes longer to fail if MongoDB stops answering.
