# MongoDB URL options that cannot work were accepted

`mongodb-6`, found by a tester of MongoDB; `reports-5`, found by a tester of earlier reports.

**Symptom.** With `timeoutMS=0`, documents got RETRY with "its change stream is behind its data". With `compressors=zstd` or `snappy`, the start ended in `NoClassDefFoundError`.

**Cause.** Only the names of options were checked. The change stream took 0 for an expired deadline, and the two compressors need libraries that the release lacks.

**Fix.** `MongoConnection.open` refuses each by name, and also a `zlibCompressionLevel` out of range. Recovery from a hung connection needs a timeout. A list of compressors with `zlib` uses that.
The scans of `collection attach`, the only calls without a timeout, now end after 15 minutes, when the client has stopped waiting.

**Tests.** `unusableOptionIsRefusedByName` and `zlibIsUsedAmongOtherCompressors` in `MongoAvailabilityTest`.
