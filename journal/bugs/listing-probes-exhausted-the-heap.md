# Listing probes exhausted the heap

**Name:** `transactions6-5`. **Found by** a tester of transactions.

**Symptom.** The deletion of 200,000 parents under 40 foreign keys ended the shard's leader with `OutOfMemoryError`.

**Cause.** The shard built an object for each probe, in a list and a set, in one callback. The limit of 32 MiB was checked afterwards. The coordinator decoded all reports into objects too.

**Fix.** The shard encodes each probe at once, reserves the report as it grows, rejects it at the limit, and yields its loop. The coordinator routes the probes from the reports' bytes.

**Test.** `ProbeListingTest`.
