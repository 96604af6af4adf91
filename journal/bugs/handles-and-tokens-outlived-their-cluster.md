# Handles and change tokens outlived their cluster

`tools-1` and `tools-2`, found by a tester of the operator's tools.

- **Symptoms.** After a restore, a worker's old handle equalled the new handle of another worker, and its commit lost an update. A drop that was resent with its old token destroyed the collection that had been created again.
- **Cause.** Neither named its cluster, and a new cluster repeats terms, sequences and metadata versions.
- **Fix of handles.** Each term numbers its attempts from one of 2^40 random sequences. A cluster digest in the handle alone would not do, because stored outcomes name attempts too. The test also showed that an old handle with a higher term got no answer but UNKNOWN. The leader now confirms its term and answers RETRY.
- **Fix of tokens.** Half of the token's third field is a hash of the founding id, and a token with another hash never applies. A node without a founding id issues none. Both texts keep their format, which released clients parse.
- **Tests.** `RestoreTest.handleOfAnEarlierClusterDoesNotJoinAnAttemptOfTheSameId`, `dropThatAppliedBeforeTheBackupNeverAppliesAgain` and `nodeOfNoClusterIssuesNoToken`.
- **Cost.** A sequence takes 6 bytes in messages and outcomes, where it took 1 to 5. The effect on speed was not measured. A deposed leader redirects its successor's handle only once it has stepped down. A token from before the upgrade that has not applied gets EXPIRED.
