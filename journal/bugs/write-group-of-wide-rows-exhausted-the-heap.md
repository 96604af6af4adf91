# With the feed, a write group of wide rows ended nodes with OutOfMemoryError

Entry: `core7-5`. Found by a tester of the core.

**Symptom.** On heaps of 256 MiB, 2,000 updates of one row with 700 columns ended up to two of three nodes.

**Cause.** A member's size counted only its commands. The members' feed entries, with 48 KB of column names each, became one log entry of up to 96 MB, which no replica can refuse.

**Fix.** A group whose feed entries and results pass 4 MiB does not commit, and runs again in parts. That also covers computed writes, whose size is known only then.

**Tests.** `FeedTest.writeGroupLogsAtMostFourMebibytesOfEntries`.

**Cost.** Such a group executes more than once. A full group of check-ins stays far below the limit.
