# A refused `table attach` left its guard

`connectors-9`, found by a tester of connectors.

**How it showed.** A delayed copy of an attachment arrived after the table's release. It was INVALID, yet the table rejected its owner's writes, and a later creation adopted the old rows.
A copy that arrived between `DROP TRIGGER` and `table drop` also restored the guard, with which the drop removes the PostgreSQL table.

**Cause.** The guard was committed before the token was checked, and nothing removed it. Any creation adopted a guarded table.

**Fix.** `SchemaChanger` checks the token before it calls PostgreSQL, and removes the guard if the attachment is then INVALID and no catalog has the table. The rehearsal of a plain creation refuses a guarded table.
The DDL itself still adopts one, since release 0.2.0 recorded an attachment as a plain creation.

**Tests.** `AttachTableTest`: `delayedAttachLeavesADetachedTableOpen`, `attachThatIsRefusedAfterItsDryRunRemovesItsGuard`, `creationDoesNotAdoptTheTableOfAnInterruptedAttach`.

**Cost.** One more read of the metadata for an attachment. One whose token is stale gets `STALE_CHANGE` even if the table is attached; the Java client and the commands then take a new token.

**Left.** The guard stays after RETRY or UNKNOWN, until a resend completes the attachment. A removal that races another attachment has [its own fix](refused-attachment-removed-an-adopted-guard.md).
[A later fix](overlapping-attachments.md) covers a node that pauses after its token check.
