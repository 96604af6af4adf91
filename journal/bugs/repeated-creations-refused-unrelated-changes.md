# Repeated creations failed, and made unrelated changes fail

Regressions of [the fence for changes that alter nothing](delayed-change-undid-a-later-one.md), found by the tester who rechecked that fix. No release had them.

| Name | How it showed | Cause | Fix |
|---|---|---|---|
| `recheck-replies-1` | 130 of 300 concurrent creations of different existing collections got UNKNOWN | Each fence was a compare-and-set of the whole metadata, in competition with all others | `FenceWriter` writes a node's fences in batches. All 300 succeed, in 0.4 s. |
| `recheck-replies-1` | 300 such creations expired the token of an unrelated drop | Fences counted against the log's 256 entries | Fences have their own limit of 4,096 |
| `recheck-replies-2` | `table set-bounds` got STALE_CHANGE after its scan, while an application repeated the addition of another column | The fence covered the whole table | It covers the named column and the table's drop (`ChangeSubject`) |

**Tests.** `ChangeLogTest`, and in `DelayedChangeTest`: `concurrentRepeatedCreationsOfManyCollectionsShareWrites`, `repeatedCreationsOfManyCollectionsExpireNoToken`
and `repeatedAdditionFencesOnlyItsColumnAndTheDropOfItsTable`.

**Avoided.** Batching all updates of the metadata would change the version that each caller sees, so only fences share a write.

**Cost.** One more read of the metadata for each batch, and up to 4,096 more log entries in the metadata. The format is unchanged.

**Limits.** A token expires once more than 4,096 different subjects were fenced after it. A repeated creation of a table confirms its whole definition, bounds included,
so by R34 it cancels a change of bounds that is in its first scan.
A running scan cannot be exempt: its node may have paused, and its caller may have given up and then confirmed the old definition by that very creation
(`DelayedChangeTest.boundsWhoseScanWasDelayedDoNotUndoARepeatedCreation`). Once the bounds have changed, the same creation is ALREADY_EXISTS, so it must stop in any case. [The client now repeats such a change](concurrent-schema-changes-failed.md).
