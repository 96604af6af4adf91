# One cut link between coordinator nodes stopped many calls

**Names:** `history-3`, `history-4`, `history-5`, `leads-3`, `review-5`.
**Found by** a tester of histories, a tester of open leads and a reviewer.

**Symptom.** While the link between two coordinator nodes was cut, deadlocks lasted until their timeout, no node could open a snapshot, and the node that was
cut from the metadata leader could neither list nor change schemas. Transactions and resolves got UNAVAILABLE if the cut was one-way, or if the third node
led no coordinator shard. A node whose transactions were relayed reported 503 on `/health`.

**Cause.** Only forwarded client requests were relayed. The relay was chosen among shard leaders, and only once the peer's heartbeats stopped arriving.
Wounds, view calls, metadata calls, inspections and heartbeats always took the direct link, as did the messages of document participants that run on coordinator nodes.

**Fix.** Relaying moved below all of these senders, into a view of the node's runtime (`RelayingRuntime`), so a new kind of message is relayed without further code.
`LinkMonitor` judges a link by its round trips, which a cut in either direction stops, and each link report names the peers that its sender cannot reach.
Any coordinator node can relay. Raft messages and link reports stay direct.

**Tests.** `CoordinatorLinkTest`. Its `everyNodeServesEveryCall` runs transactions, resolves, schema changes, the feed, snapshots, inspection and status through every node,
under each of the nine possible cuts, with dedicated and with shared nodes. Random simulations have the fault `COORDINATOR_LINK_CUT`.

**Cost.** Each send reads one more volatile field, and a link report has one more byte. Relaying begins 0.6 s after the last round trip. A node that is cut only from the
metadata leader no longer counts as dead, so its replicas are not rebuilt elsewhere.
