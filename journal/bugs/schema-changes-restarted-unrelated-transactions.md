# Schema changes restarted unrelated transactions

**Symptom.** While 30 callers created tables, transactions on another table fell from 108 a second to between 9 and 17, and some timed out.

**Cause.** Each change raised the minimum catalog version, which ended every one-shot transaction with an older binding. Its new binding was stale again before it could commit.

**Options.** A grace period before the fence rises slows every change, and fails for transactions that outlast it. `alteredVersion` does not cover what only affects a binding, such as expiry policies and the feed.

**Fix.** `CatalogHistory` compares each catalog that a coordinator shard sees with the previous one. Work is admitted if binding it again would give the same result (R261). Creations affect no work.
A request names its stores only when it is bound a second time, which keeps that cost off the usual path, so changes to other stores restart it once at most, unless its coordinator node has skipped the version.

**Test.** `UnrelatedSchemaChangeTest`.

**A second cause.** Three quarters of the loops' time then went into encoding and decoding the whole catalog, several times for each change. `CatalogBytes` converts each table once.
On a busy machine, the median transaction beside the creation of tables 1,500 to 1,800 took 285 and 148 ms before that, and 42 ms after it, in single runs.

**What remains.** At that size, about a fifth of 30 concurrent creations still get UNKNOWN after 5 s. The probable cause is that a node keeps losing the compare-and-set to the others. A resend is safe.
