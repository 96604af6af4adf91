# Listing the indexes of an unknown table over HTTP closed the connection

Entry: `clients6-5`. Found by a tester of the clients.

**Symptom.** `GET /v1/tables/NAME/indexes` got no reply for a name that does not exist.

**Cause.** The encoder looked the store up while the response was being written.

**Fix.** `SchemaJson.encodeIndexes` looks it up first, which also serves the replies to an addition and a drop.

**Tests.** `HttpApiTest.indexesOfAnUnknownStoreAreInvalid`.

**Cost.** None.
