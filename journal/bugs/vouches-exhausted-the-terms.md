# Nothing enforced a limit on the number of vouches

**Found by** reading the [fix that made vouches skip terms](term-reused-after-a-vouch.md).

**Suspicion.** A lock token keeps 24 bits of a term, which about 4,000 vouches exceed, or 250 for empty replicas. A commit's delivery number keeps only 20.

**Finding.** The limit does not exist. Both numbers are compared only by equality or by difference, so they wrap around safely. Two leaders share their low bits
only if they are a multiple of 2^20 terms apart, which takes at least 16 vouches during one message's flight.

**Test.** `LargeTermTest` takes a coordinator and a participant across 2^19, 2^20, 2^23, 2^24, 2^31, 2^32 and 2^56 with open transactions.
It passed without a change to them.
