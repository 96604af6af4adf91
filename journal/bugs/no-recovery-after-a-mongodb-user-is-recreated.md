# Documents stayed unavailable after the MongoDB user was created again

`databases-4`, found by a tester of the databases.

**Symptom.** After `dropUser` and `createUser`, every document transaction got RETRY, with a message that asked for roles that the user had, until the nodes restarted.

**Cause.** The server logs out a dropped user's connections but leaves them open, and the driver authenticates only new ones.

**Fix.** An error that says "requires authentication" replaces the driver's client, at most once a second. A missing privilege does not, since that would fail other shards' calls.

**Test.** `MongoAvailabilityTest.serviceResumesAfterTheUserIsCreatedAgain`.
