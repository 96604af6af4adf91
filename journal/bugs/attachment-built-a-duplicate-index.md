# Each attachment built another index

Found by a tester of the connectors, with `connectors4-5`.

**Symptom.** After three attachments and releases, a table with a text key had three identical indexes.

**Cause.** The attachment compared only the primary key's collation with `"C"`.

**Fix.** It builds the index only if no valid one has the key's columns, operator classes and directions, with the collation `"C"`. Existing duplicates stay, and may be dropped.

**Test.** `AttachTableTest.attachmentsBuildAnIndexInKeyOrderOnlyIfNoneExists`.

**Cost.** If the owner's index is the one in key order, scans depend on it.
