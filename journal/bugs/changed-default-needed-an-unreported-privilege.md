# A changed default needed an unreported privilege

**Name:** `tables10-1`. **Found by** a tester of attached tables. A regression of [the marks of changed defaults](changed-constant-default-is-ignored.md).

**Symptom.** For a role without `TEMPORARY`, each write that omitted the column got RETRY, while `status` and `table attach` exited with 0.

**Cause.** A mark adds dry runs. The privilege was checked only for the defaults that PostgreSQL has, not for the catalog's marks.

**Fix.** The inspection of tables reports the privilege, and `table attach` of an unchanged table fails with it. That problem stops no other write and no flush, as a flush violation would have.

**Test.** `ChangedDefaultTest.missingTemporaryPrivilegeIsReportedAndStopsNoOtherWrite`.

**Cost.** One more query in `table attach` of a table with a computed default. The writes that omit the column still need the `GRANT`, or a detachment and an attachment.

**Open.** A `table attach` that itself makes the mark or accepts a change succeeds, and only `status` reports the privilege. By reading, a missing `CREATE` on an index's tablespace is named only by the write.
