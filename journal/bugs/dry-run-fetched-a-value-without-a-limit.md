# A dry run fetched a value without a limit

`postgres6-7`, found by a tester of the PostgreSQL connector.

**Symptom.** Three puts of 4 KB of `jsonb`, with numbers such as `1e131071`, ended a row node with `OutOfMemoryError`.

**Cause.** The dry run returned PostgreSQL's text of 52 MB, and the size was checked afterwards.

**Fix.** The statement returns the size, and the values only if that is within 1 MiB. The driver reads an error of any size, and that of a check or trigger can quote the value, so the given values are measured first. A node runs three dry runs at a time for each server.

**Tests.** `UserCodeTest.valueThatPostgresPrintsPastTheRowLimitIsNotFetched`.

**Cost.** One more statement for a dry run that writes a column in text form.

**Remaining limit.** A trigger that builds a huge message by itself is not limited.
