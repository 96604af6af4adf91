# An attachment guarded the table of a lagging standby

The last part of `connectors-9`, which a tester of connectors found.

**Symptom.** PostgreSQL failed over to a standby that lacked flushed rows, within 0.5 s before `table attach`. The standby's table got the guard, against R33. No row changed.

**Cause.** Only shard leaders know their fences. An attachment relied on their latest checks, which run every 500 ms.

**Fix.** `FenceConfirmation` uses the database itself to ask the leaders. It holds a shared advisory lock, which their inspections see, and each then advances its fence. That succeeds
only in an intact database. The guard's transaction requires the advanced fences, so a failover after the wait cannot hide the loss of a batch from before the request.
No message or stored format changes.

**Tests.** In `OverlappingAttachmentTest`: `attachmentInstallsNoGuardInADatabaseThatWasReplacedSinceTheLatestFenceCheck` and `attachmentInstallsNoGuardInADatabaseThatLacksTheConfirmedFences`.

**Cost.** An attachment that changes a table waits up to about a second, on one more connection. It gets RETRY unless every row shard has a leader and completes a flush within 5 s.
An inspection has one more statement.

| Rejected by reading | Obstacle |
|---|---|
| Wait for newer checks before the guard | It moves the window to the end of the wait. |
| Check again after the guard, and remove it on a failure | A brief outage would remove the guard that a resend is recording, and leave its table pending. |
| Commit an empty catalog change first, and require its version in the guard's transaction | One shard applies it, and an idle shard's fence is intact on a lagging standby. |
