# One write-behind core

**Problem.** Rows on PostgreSQL and documents on MongoDB each had their own fence arithmetic, flush timer, health report and restore loop. A change to the pacing or to the backpressure had to be made twice.

| Part | Before | Now, in `replication.external` |
|---|---|---|
| Fence | `FlushState` with fields of `Flusher`; `FencingToken` | `FenceRange`. The two were one algorithm: rows reserve no fence in advance, and documents four. Each keeps its stored format. |
| Start | A message and a delay; two flags | `WriteBehind.Phase` |
| Flush time | A tick of 100 ms; a timer of 50 ms | `WriteBehind.requestFlush` and `flushNow` |
| Backpressure | Two expressions | `WriteBehind.isCongested` |
| Health | Three classes | `DatabaseHealth`, and one report |
| Restore | Two loops | `RestoreLoader`, with a target for each store |

**Not merged.** The plan was to merge `DirtySet` with `UnflushedChanges`, and `Flusher` with `ChangeFlusher`, and to save 600 lines. That was wrong. A row is an image, which a later one replaces and
which is written blindly. A document has a list of patches, which apply to the version that a read finds. The two share only `WriteBuffer`.

| Lines | Before | After |
|---|--:|--:|
| `rowstore.external` | 3,541 | 3,593 |
| `document.external` | 3,070 | 3,050 |
| `replication.external` | 712 | 1,144 |
| `ExternalDocumentStore` | 664 | 448 |
| `DatabaseSession` | 512 | 417 |
| `DatabaseReads` | 476 | 385 |

So the total rose by 464. Interfaces cost more than the copies did, and so did the imports and constructors of the four classes that were split off: `PatchPlanner`, `KeyScanner`, `ReadQueue` and `DatabaseScans`.

| Behaviour | Before | After |
|---|---|---|
| A database that works, but falls behind | Backpressure at 8 MiB of rows, or at 4,000 changes or 32 MiB of documents | Also at a flush lag of 3 s, if more than one batch waits. Not with a reported problem, since a blocked table's lag has no limit. Its gain is unmeasured. |
| A row's flush | At the next tick | 100 ms after the first write of its batch |
| The log of a document shard | Failed calls | Also slow calls and stopped collections |
| A page of restored documents | 4 MiB | 1 MiB |

The flush delay is still constant. A delay that grows with the load belongs in `requestFlush`, but needs a measurement on hot documents first: each vote plans all unflushed edits of its document again.
