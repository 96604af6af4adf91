# Concurrent schema changes failed each other

**Found by** testers of schemas and a stress tester.

| Name | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| None | Of 16 concurrent additions of different indexes to a collection, 14 got STALE_CHANGE. | Each was logged as a change of the whole collection. | From cluster version 7 on, an addition is logged under its index. It makes every earlier change of the store stale, except the addition of another index. | `RepeatedCreationTest.concurrentAdditionsOfDifferentIndexesAllApply` |
| `recheck-schemas-8` | Dozens of changes on megabytes of schemas timed out, and stalled writes. | Each needed a proposal of the whole catalog, and encoded all tables on an event loop to measure them. | The schema changes that wait on a node share one proposal. One that fails in the batch keeps its own turn. The sizes of tables are cached. | `LargeCatalogTest.concurrentCreationsSucceedDespiteSlowProposals` |
| `recheck-replies-2` | `table set-bounds` failed while an application repeated the table's creation. | The creation confirms the old bounds, and so cancels a change in its first scan (R34). | The client takes a new token if the table is still as it was at its call, and a node skips a first scan that passed in the last 10 s. | `ChangeCallTest.changeOfBoundsTakesNewTokensOnlyWhileItsTableIsUnchanged`, `RepeatedCreationTest.repeatOfACancelledChangeOfBoundsSurvivesContinuingCreations` |

**What failed.** Exempting a change of bounds from the creation's fence passed the former test, and failed `DelayedChangeTest.boundsWhoseScanWasDelayedDoNotUndoARepeatedCreation`.
A node cannot tell those two histories apart. Only the caller knows that it still waits, so the caller repeats the change.

**Cost.** `set-bounds` reads the catalog once more. Over HTTP, the caller repeats it with a new token.
