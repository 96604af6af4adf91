# A total outage raised no critical alert

Entry: `user6-5`. Found by a tester in the role of a user.

**Symptom.** TwofoldShardNotServing fired with two of three nodes down, and resolved when the third stopped.

**Cause.** Its series comes from the nodes, so it had none.

**Fix.** The rule also holds while no node of the job answers scrapes. Both branches have the same labels, so the alert continues.

**Tests.** A case of `deploy/alerts-test.yaml`, which `bin/test-release` runs.

**Cost.** None.
