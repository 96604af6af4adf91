# A step was answered from another attempt or request

`clients-1`, `clients-12`, `clients-9` and `clients-13` were found by a tester of the clients, and `review-3` by a tester who read the proposed fixes.

| Name | How it showed | Cause | Fix |
|---|---|---|---|
| `clients-1`, `clients-12` | A superseded attempt's `commit` got COMMITTED with nothing written, and its reads got null for existing data | `Outcome` answered any handle of its id | RETRY with LOCK_LOST for a handle of another attempt. The next `begin` compares fingerprints. |
| `review-3` | A second `commit` with other operations got COMMITTED and nulls | Nothing identified the commit step | `StepDigests` stores its number, a hash of its meaning and a checksum of its bytes. Another commit gets ID_CONFLICT. |
| `clients-9` | An applied step was INVALID when resent after 10 s, and then committed | Its fingerprint was discarded with its large results | Fingerprints outlive results. The resend ends the attempt, and a copy of an earlier step gets `results_omitted`. |
| `clients-13` | A deposed leader answered `begin` with ACTIVE for a committed id | It read only its own state | It confirms its term first |

Reading showed two more cases. An attempt that an import ended got the imported COMMITTED: an imported outcome now keeps its attempt, and a
refusal saved here takes precedence. After a change of the shard count a resent `commit` was INVALID: a handle is now routed by its id.

**Tests.** `StepReplyTest`, `StaleLeaderTest.staleCoordinatorDoesNotBeginACommittedId` and two cases of `ImportedOutcomeTest`.
`ReplayedMessageTest` expected the other attempt's outcome for a superseded handle, and now expects RETRY.

**Rejected.** INVALID for a commit with another fingerprint. A fingerprint holds table ids, so a true resend after a table was created again would have been told that
nothing changed. The checksum recognizes that resend, and ID_CONFLICT with the outcome is true even where neither matches.

**Cost.** A `begin` with an id takes a round trip to the coordinator's followers, and an interactive commit stores 16 more bytes.

**Limits.** An outcome of release 0.3.0 or earlier does not identify its commit step, so any `commit` through its handle still gets COMMITTED, though no invented results.
One that such a release imported does not name its attempt either.
