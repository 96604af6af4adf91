# An event of a Java client of 0.4.0 was charged twice across a restore

Entry: `clients6-13`. Found by a tester of the clients.

**Symptom.** The client saw an id ABORTED, the cluster was restored to before that, and both the derived id and the redelivered first id committed.

**Cause.** A node compared the history only if the request named one, which that client never does.

**Fix.** A restored cluster refuses a request that names the cluster, but neither a history nor a client version. Later clients send their version, and lack the history only before their first outcome. The curl and Node examples now repeat the history id.

**Tests.** `HistoryChangeTest.restoredClusterRefusesAClientThatCannotNoticeARestore`.

**Cost.** A client of 0.4.0 cannot use a restored cluster at all, since it looks the same after it connects again. A program that sends none of the headers is still not protected: a node cannot tell its first request from a later one.
