# The Java client cannot reach a healthy cluster

## Host names that are not valid in a URI (`clients-5`)

**Found by** a tester of clients. With a coordinator named `fleet_twofold_1`, no transaction got a reply, and none timed out.

**Cause.** gRPC's resolver throws for such a name. The exception cancelled the dispatcher's timer, which also ends calls at their timeout. The new test
showed that an IPv6 address threw too, because its brackets were not escaped in the target.

**Fix.** `Channels` escapes the target, and gives the names that `java.net.URI` rejects to `HostNameResolver`. A stream that cannot be opened counts as
a failed connection. That was not enough with TLS, where the JDK rejects such a name before it compares it. With `caFile`, `ExactHostVerifier` now checks the chain and
requires the exact name in the certificate.

**Tests.** `ConnectivityTest.callIsAnsweredIfAnAdvertisedHostIsNotValidInAUri` and `connectSkipsAnUnusableAddress`, and `ExactHostVerifierTest`.

## The node list of a removed node (`leads-6`)

**Found by** a tester of earlier leads. A client took its list from a removed node for as long as that ran. It never learned of an added node, and
committed nothing once the other nodes on the list were removed.

**Cause.** Status calls stay with the node that answered last, and any status replaced the list.

**Fix.** After a status in which a shard has no leader, `MembershipRefresher` asks every known address, and follows the status with the most leaders.
A status without any leader changes nothing. The refresh also runs once a shard has had no leader for 2 s.

**Rejected.** Moving to the next address after each such status: `twofold status` would leave the only live node of a cluster without a quorum, and
spend its timeout on the dead ones.

**Test.** `ConnectivityTest.addedNodeIsLearnedWhileARemovedNodeStillAnswers`.

**Cost.** While a shard has no leader, each client makes one more status call to each coordinator node every 10 s.

## A slow upload (`clients-6`)

**Found by** a tester of clients. A put of 12 MB at 1 MB/s was restarted every 7 s, and ended as UNKNOWN.

**Cause.** The client's ping waits behind its request, and the node sent nothing meanwhile. The client took that for a silent node.

**Fix.** The node sends an empty batch every 50 ms while a message is partly received and has grown within 5 s. The client cannot measure this itself,
since socket buffers and proxies accept megabytes at once. Released clients need no change.
These batches [hid slow links](upload-heartbeats-hide-a-slow-link.md), and progress reports have replaced them.

**Test.** `SlowUploadTest`, against the real server.
