# Attachments that were repeated, or overlapped other changes

Found by a tester of connectors. `Attacher` now serves every attachment.

| Name | How it showed | Cause | Fix |
|---|---|---|---|
| `connectors2-1` | After `DROP TRIGGER` and an INVALID attachment, `table drop` deleted 2,000,000 rows | The attachment committed its guard before the catalog recorded it, and a drop took any guard as proof of ownership | A drop keeps a table whose guard is still pending, and removes its triggers |
| `connectors-9`, the remainder | By reading, an attachment that paused after its token check could guard a released table | It read the catalog again after the check | It passes the catalog from before the check, which PostgreSQL refuses once a later one is applied |
| `connectors2-2` | A repeated addition of a column cancelled every try to repair a changed table | An attachment conflicted with all fences of its table | It conflicts only with applied changes and with the fences of attachments |
| `connectors2-4` | Repeated attachments of an unchanged table got STALE_CHANGE | The token was checked before it was known whether anything would change | A read of the table's state comes first, and only a change needs a current token |
| `connectors2-6` | The second of two attachments of a collection was INVALID, because of a document that Twofold had written | The catalog was read only before the scan | After a refusal it is read again, and the request counts as a repeat if another has attached the name |
| None | An attachment installed its guard in a database that failed its fence check (R33) | Only shard leaders know the fences | It gets RETRY unless their latest checks passed |

**Tests.** `OverlappingAttachmentTest` and `OverlappingCollectionAttachmentTest`.

**Rejected.** Letting an attachment ignore all fences: an abandoned one could then guard a table that was released after a later attachment.

**Cost.** One more PostgreSQL transaction for the repair of a table. A table that is dropped after an interrupted repair stays in PostgreSQL.

A leader's latest check can be 500 ms old. [A later fix](attachment-guarded-a-lagging-standby.md) closes that window.
