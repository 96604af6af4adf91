# Nothing enforced the limit on the number of vouches

**Found by** reading the [fix that made vouches skip terms](term-reused-after-a-vouch.md).

**Cause.** Three numbers embed a term. A lock token keeps 24 bits of it, and a commit's delivery number 20. Both are compared only by equality
or by difference, so they wrap around safely. A MongoDB fence is ordered and has 25 bits, beyond which its computation throws and halts the leader.

**Fix.** A replica refuses a vouch from term 2^24 on, and the command says why. That leaves about as many terms again for elections.

**Tests.** `LargeTermTest.vouchIsRefusedOnceTheTermsAreExhausted`. `transactionsApplyOnceWhileTermsCrossEachOverflow` takes a coordinator and a
participant across the wraparounds with open transactions, and needed no fix.

**Cost.** After about 4,000 vouches for one shard, or 250 for empty replicas, it needs its missing node or a restore.

**Later.** `cluster recover` replaced `cluster vouch`, and the tests of a vouch [were replaced](../cluster-recover.md#replaced-tests-and-scripts).
