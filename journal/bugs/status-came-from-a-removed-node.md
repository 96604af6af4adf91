# `status` printed the view of a removed node

**Found by** a review of the open issues. It has no entry name.

**Symptom.** Under TLS, `status` through a removed node that still ran showed the members as unreachable and no leaders, and exited with 1, although the cluster was healthy.

**Cause.** The members refuse a removed node's connections, so its view stops. Nothing in its status said so, and the client looked for a better one only after 2 s.

**Fix.** A node that knows of its removal and hears no leader of the metadata shard adds a warning to its status. On that warning, the client's `getStatus`
asks all known addresses and returns the first answer of a member. If none answers, the warning is printed.

**Rejected.** A refusal by the removed node would strand a client that knows only its address.

**Tests.** `ClusterRemovalTest` and `ConnectivityTest.statusOfARemovedNodeIsReturnedOnlyIfNoMemberAnswers`.

**Cost.** Up to 2 s for such a call if no member answers.
