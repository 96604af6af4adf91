# A stalled attachment left its coordinator's table changes unanswered

Entry: `rerun8-1`. Found by a tester who reran the reproductions.

**Symptom.** While the PostgreSQL backend of a `table attach` was stopped, `POST /v1/tables` on that coordinator got no reply in 100 s.

**Cause.** An attachment's scan has no time limit while its backend exists, and it occupied the only thread for schema calls.

**Fix.** Attachments have their own thread. The other change now reaches PostgreSQL, as one from another coordinator does, and got RETRY after 2 s.

**Rejected.** A timeout in the queue. Two long attachments would each have made the other's last step time out, and then scanned again.

**Test.** `StalledAttachmentTest`.

**Cost.** One thread. Other attachments on that coordinator still wait for the stalled one.
