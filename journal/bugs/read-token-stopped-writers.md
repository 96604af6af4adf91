# A read token stopped writers with a one-shot read

`clients-2`, found by a tester of the clients.

**How it showed.** A scan waited for one locked row and kept its locks on the other shards. 26 of 39 writers of other rows timed out.

**Cause.** The gateway passed the preemptible flag only with `begin`.

**Fix.** A one-shot request carries it too, and so counts against the readers' half of the limits on running transactions.

**Test.** `PreemptionTest.writerPreemptsAOneShotReadThatWaitsAndThenRunsAgain`.

**Cost.** Such a read runs again whenever it has kept a writer waiting for 100 ms, and may end with RETRY. A forwarded request has one more byte.
