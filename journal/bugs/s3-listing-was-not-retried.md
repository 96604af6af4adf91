# An interrupted S3 listing ended a restore

Two leads of a review of the libraries' assumptions.

**Symptom.** A listing whose connection was cut failed after one attempt. And with `AWS_USE_DUALSTACK_ENDPOINT` or `AWS_USE_FIPS_ENDPOINT` in a node's environment, every request failed.

**Cause.** The SDK reports a cut body as malformed XML, which it does not retry. It refuses either variable beside an explicit endpoint, which Twofold always gives.

**Fix.** The client retries that error, and turns both options off. `AWS_ENDPOINT_URL` can name such an endpoint.

**Tests.** `S3ObjectStoreTest.interruptedListingIsRepeated`, `settingOfAnotherProgramDoesNotConflictWithTheEndpoint`.

**Cost.** None.
