# A nullable column that was added outside stopped its table

**Symptom.** After `ALTER TABLE ... ADD COLUMN` of a nullable column, the table served nothing. `status` named `table attach`, which refused because the column existed only in PostgreSQL.

**Cause.** The recorded signature of the columns had to match exactly, and every column beyond the schema counted as a violation.

**Fix.** The recorded signature need only be a prefix: an addition changes no other value. `UnmanagedColumns` lists the further columns that cannot reject a row which omits them, and the inspection skips those.
Any other stops only the writes, and the message names the `DROP COLUMN` that resumes them.

**Rejected.** Adding the column to the schema by itself would change what reads and the feed return, without a request.

**Tests.** `AddedColumnTest`.

**Cost.** Reads and backups omit the column until the table is detached and attached again.
