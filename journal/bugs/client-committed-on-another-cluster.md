# The Java client committed on another cluster

`clients-4`, found by a tester of the clients.

**How it showed.** Without TLS, a node of another cluster listened on a dead node's address. 56 of 60 acknowledged commits were stored there.

**Cause.** The client protocol did not name the cluster, and the client believed the newest claim to lead a shard.

**Fix.** Nodes send their `cluster_id` in a gRPC header. The client repeats the first one on each call, and a node refuses another id. The client also checks each response,
because a foreign node of an earlier release refuses nothing.

**Tests.** `ClientFailoverTest.ignoresANodeOfAnotherClusterAtAnAdvertisedAddress` and `TwofoldClientTest.advertisedNodeThatSendsNoClusterIdGetsNoRequest`.

**Cost.** One header for each call or stream. A client no longer follows its addresses to a cluster with a new id.

**Limit.** Two clusters that were given the same `cluster_id` look alike. The founding id would tell them apart, but would also cut running clients off after each restore.
