# A fetch of the catalog ignored `timeout_ms`

Entry: `core3-7`. Found by a tester of histories.

**Symptom.** A node that was cut off refused a put into a collection that it did not know after 5 s, although `timeout_ms` was 100.

**Cause.** The call waited for the fixed timeout of the metadata client.

**Fix.** It waits until its own deadline, but at least 1 s, so that a request with a short timeout still gets INVALID or its results. The shared fetch continues.

**Test.** `RefusalTest.timeoutBoundsACatalogFetch`.

**Cost.** One timer for each call that fetches the catalog.
