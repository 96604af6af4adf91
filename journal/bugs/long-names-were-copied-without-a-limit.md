# Long names were copied without a limit

Entry: `memory3-3`. Found by a tester of the limits.

**Symptom.** Nine gRPC clients sent requests with an oversized table name. A coordinator node with 384 MiB ended instead of answering INVALID.

**Cause.** The name was decoded, copied and quoted in an error message at each binding, before any limit applied.

**Fix.** A name, path, handle, cursor or change token above 1 MiB is INVALID with `TOO_LARGE` before the gateway decodes it. No valid one is that long.

**Test.** `BufferAccountingTest.oversizeNameIsTooLarge` and `oversizeHandlesAndCursorsAreTooLarge`.

**Cost.** Such a name gets `TOO_LARGE` in place of `UNKNOWN_TABLE`, `UNKNOWN_COLLECTION` or `UNKNOWN_COLUMN`, and such a handle or cursor in place of `MALFORMED`.
