# Each invalid row operation fetched the whole catalog

Entry: `stress-1`. Found by a tester of limits and load.

**Symptom.** Batches with a wrong value type got RETRY instead of INVALID, and caused elections.

**Cause.** A node checks that its catalog is current before it answers INVALID. Each transaction sent its own request for that, and resent it every 300 ms.

**Fix.** `MetadataClient.fetchMetadata` has one request in flight. Callers that arrive meanwhile share the next one, so each still sees every change that preceded its call.
All other readers of the metadata share it too.

**Test.** `CatalogPropagationTest.concurrentInvalidOperationsShareCatalogFetches`.

**Cost.** A fetch can wait for one more round trip.
