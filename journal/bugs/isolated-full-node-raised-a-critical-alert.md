# An isolated node with a full disk raised a critical alert

Entry: a lead without a script. Found by a tester of ordinary use, by reading.

**Symptom.** TwofoldShardFull fired although the other replicas accepted data.

**Cause.** The rule took the highest count of any node, and an isolated node sees no writable replica.

**Fix.** The rule ignores a node that sees fewer shards serve than the best-connected one.

**Tests.** `deploy/alerts-test.yaml`, which `AlertRulesTest` runs.

**Cost.** None.
