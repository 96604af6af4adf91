# A built collision was answered as a duplicate

**Name:** `clients6-10`. **Found by** a tester of the clients.

**Symptom.** A request that exchanged two numbers in a `bytes` value, under a used id, got COMMITTED with `duplicate` in one of 64 alignments.

**Cause.** The fingerprint was XXH3-128, which ignores the position of a lane that holds one of its public constants.

**Fix.** From cluster version 7 a request carries the former hash and 128 bits of SHA-256 (`Fingerprints`). A new outcome stores the SHA-256 half, and 4 bytes of the former hash for a gateway that has yet to learn of the version. An earlier outcome is compared by the former hash. The digests of a committed transaction's steps keep 32 bits; only the holder of its handle can send such a step, and results are released by the full fingerprint.

**Test.** `FingerprintTest.collisionOfTheWeakHashIsAnotherRequest` and `strongFingerprintIsStableAndMatchesAnEarlierOutcome`.

**Cost.** One SHA-256 over each request, 16 more bytes in its message to the coordinator, and 4 more in its outcome. The time was not measured.
