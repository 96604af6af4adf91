# Scattered edits of a large array took quadratic time

Entry 20 of the [earlier issues](../earlier-issues.md), found by an independent check of the built-in stores.

**Symptom.** Thousands of edits to a very large document delayed its shard.

**Cause.** Each edit splits a run of the array's text, and the next one passed all runs before its element. A request yields its loop after each MiB of work, but the commit and each later load replay all edits in one task of a worker.

**Fix.** `ArrayNode` groups its runs in blocks of 512, with their element counts. A budget that refuses requests would have broken valid ones, and could not limit the replay of committed edits.

| Edits of 4,000,000 elements, on a busy machine, one run each | Before | After |
|---|--:|--:|
| 10,000 `unset`s of the first | 212 ms | 133 ms |
| 10,000 `unset`s at random | 611 ms | 208 ms |
| 100,000 `unset`s at random | 6.7 s | 0.7 s |
| 100,000 `set`s at random | 21 s | 0.7 s |

Those times are of `Draft` alone. The whole request was not measured again.

**Tests.** `JsonTreeTest.scatteredEditsOfALargeArrayTakeNoQuadraticTime`, which has a generous timeout since the work has no counter, and `arrayWhoseBlocksHaveAllBeenEmptiedTakesAnAppend`.

**Cost.** Two more small objects for each parsed array.
