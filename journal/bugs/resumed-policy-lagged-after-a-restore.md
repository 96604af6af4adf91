# A policy that was resumed alone lagged after a restore

`archive6-1`, found by a tester of the archive.

**Symptom.** After a restore, one of two policies was resumed with `set-expiry`, and deleted nothing for half of its age.

**Cause.** All policies of a shard shared one slewed time, which only a change of all of them set.

**Fix.** Each sweep has its own too, and uses the later one. A new leader restarts it from the stored times of the change and of the last pass, so no format changes. That covers a second policy after a downtime too.

**Test.** `RecordExpiryTest.oneOfTwoRestoredPoliciesAcceptsThePresentTimeWhenItIsResumed`.

**Cost.** While the shard's time lags, a new leader loses up to one pass interval of the policy's own, and catches up by one second each second.
