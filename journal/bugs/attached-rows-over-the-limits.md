# `table attach` accepted rows over the limits

`postgres-10`, found by a tester of PostgreSQL.

**How it showed.** A row whose key had 600 zero bytes was attached, but could not be read by key, and its export could not be imported. A value of exactly 1 MiB could not be updated.

**Cause.** The attachment measured raw lengths, and requests measure the encoding.

**Fix.** `RowLimits` measures as the attachment does: only the content of strings and bytes counts. A key of more than 32 columns, which PostgreSQL cannot have, is still measured in its encoding, so that every key fits a scan's cursor.

**What failed.** The first fix made the attachment measure the encoding. That left the rows unusable that an earlier release had attached.

**Test.** `AttachTableTest.rowAtTheRawLimitsIsReadByKeyUpdatedAndWrittenAgain`. The tests that expected a refusal of such rows are gone, and those of the limits now exceed them by one byte.
A second developer reviewed the replacements. The limits were as strict, but the new test wrote its rows after attaching an empty table, so none showed that an attachment and a request agree.
`rowThatPrecedesItsAttachmentAtTheRawLimitsIsUsable` now does. `keyAndRowJustWithinTheLimitsAreAttached` uses the exact limit, and the refusals include keys of zero bytes and of two-byte characters.
On real processes, both rows, attached by 0.3.0, are now read, updated, exported and imported.

**Cost.** An encoded key can take about 3 KiB instead of 1 KiB. A key that exceeds 1 KiB once encoded is decoded for the check.
