# One slow message blocked the large messages of all other peers

Entry: `recheck8-heap-1`. Found by a tester of [the limit on arriving messages](large-row-transactions-exhaust-a-small-heap.md), which caused it. No release has it.

**Symptom.** While a node of 384 MiB received 30 MiB over a link of 10 Mbit/s, no put of 5 MiB over its fast links committed for 22 s.

**Cause.** A message counts with its whole length from its first fragment, so this one filled the budget for its whole transfer.

**Fix.** One message that has been arriving for 1 s does not count. In the tester's three cases, none of 278 such puts failed, and the slowest took 2.2 s.

**Tests.** `IncomingMessagesTest.slowMessageIsKeptAndLeavesRoomForOneMore` replaces an assertion that demanded the refusal. `secondSlowMessageCounts` shows the bound.

**Cost.** A node can hold one more large message. Two slow links to one node can still delay its others, if the second message fills a 16th of its heap.
