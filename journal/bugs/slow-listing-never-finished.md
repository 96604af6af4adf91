# A listing that outlasted `timeoutMS` never finished

A lead of a tester of MongoDB, confirmed by its test.

**Symptom.** If MongoDB needed more than `timeoutMS` to list one page of keys, as for large documents on a slow disk, an index build or an expiry sweep made no progress.

**Cause.** The server fetches each listed document, and each retry had the same page and timeout.

**Fix.** After a failed listing, the next one gets 60 s, as a backup's read can.

**Test.** `DeferredWritesTest.listingThatOutlastsTheTimeoutSucceedsOnItsRetry`.

**Cost.** If the server stops answering during such a retry, the build or sweep waits up to 60 s.
