# The status came from a node that was cut off

A lead of a tester of the fixes, after `tools9-2`.

**Symptom.** Two of three nodes served, at a round trip of 800 ms from the client. The third was near and cut off. With all three in `--connect`, `status` said "0 of 4 shards have a leader".

**Cause.** The client returned the status of the first node that answered, unless the members omitted that node. [The probe for silent addresses](silent-addresses-used-up-the-connect-timeout.md) made the near node the first at any handshake of over 1.5 s. So did its position in the list.

**Fix.** A status without any leader is replaced by one with a leader from another given address. Those addresses get 5 s to answer instead of 2 s, or half of the timeout. A caller that names only the cut-off node still gets its view.

**Test.** `ConnectivityTest.statusWithoutLeadersIsReplacedByThatOfAnotherGivenAddress`.

**Cost.** If no given node hears a leader and one of them is silent, `connect` and `getStatus` take up to 3 s longer.
