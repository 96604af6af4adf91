# `cluster wait` ended before its timeout

A lead without an entry, confirmed by a developer.

**Symptom.** `cluster wait --timeout 60` failed after 10 s if the node was not listening yet, as during a rolling restart.

**Cause.** The connection and each status call had the client's timeout of 10 s, and their first failure ended the command.

**Fix.** `ClusterWaiter.awaitServing` repeats both until the command's timeout, and prints the first error. An INVALID answer, as for a wrong token, still ends it at once.

**Test.** `ClusterWaiterTest`.

**Cost.** A wrong address or certificate is reported after 10 s, but fails the command only after its timeout.
