# A drop after an attachment deleted a released table

Found by a tester who rechecked [the fixes of overlapping attachments](overlapping-attachments.md).

| Name | How it showed | Cause | Fix |
|---|---|---|---|
| `recheck-schemas-6` | After `DROP TRIGGER` and an attachment that got UNKNOWN, `table drop` deleted 1,000,000 rows | The catalog had recorded the attachment, which undid the release | An attachment that finds no guard records the release in the set `released_tables`, in the transaction that installs the guard. No drop deletes such a table |
| `recheck-schemas-2` | The same loss after RETRY or INVALID, and `feed disable` | Any rise of the table's altered version counted as its attachment, and the end of a feed raises all | The same record. Also, only the catalog's `attached_version` completes an attachment |
| `recheck-schemas-3` | With two servers, an INVALID attachment left its guard on one | Each server commits by itself | The others then remove the pending guard, or disable it if the table was never released |
| `recheck-schemas-7` | Three of six simultaneous repairs of 8,000,000 rows got STALE_CHANGE | Each scanned again under the schema lock, which kept leaders from applying the first | An attachment reuses a pending guard that is unchanged |

**Tests.** In `OverlappingAttachmentTest`: `dropAfterARecordedAttachmentKeepsTheReleasedTable`, `dropAfterTheEndOfAFeedKeepsTheReleasedTable`, `endOfAFeedDoesNotCompleteAnAttachment`, `attachmentThatOneServerRefusesLeavesTheTableOpenOnTheOther` and `attachmentReusesAnIntactPendingGuard`.
The second passed without the fix until it waited for a leader to apply the end of the feed.

**Rejected.** Deleting the record once the attachment succeeds: its reply can still be lost.

**Cost.** A table that was released and attached again outlives its drop, and needs `DROP TABLE`. The catalog has format 4.
The removal of a guard after INVALID [caused `connectors4-4`](refused-attachment-disabled-another-guard.md).

**Later.** `table detach` replaced the release of a table, and the tests above that no longer exist [were replaced](../detach.md#replaced-tests).
