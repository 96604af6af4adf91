# A bucket with Object Lock refused every upload

`reports6-4`, found by a tester who followed users' reports.

**Symptom.** `archive start` failed with HTTP 400 on a loopback service that applies the rule of such buckets.

**Cause.** Uploads had no `Content-MD5`.

**Fix.** Each has it. Conditional uploads also got the timeout of the others.

**Test.** `S3ObjectStoreTest.everyUploadHasTheDigestThatObjectLockRequires`.

**Cost.** Each object is read and hashed once more.
