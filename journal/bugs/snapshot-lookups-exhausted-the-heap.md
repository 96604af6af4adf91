# Lookups in many snapshots exhausted the heap

**Name:** `stress6-1`. **Found by** a tester of memory limits.

**Symptom.** 48 snapshots that each read one page of an index on records of 100 KB ended the node.

**Cause.** A lookup collects its records one read at a time, and only the finished page was charged.

**Fix.** Each read of a lookup states what the command retains, in both stores, and the view reserves that first.

**Test.** `AmplifiedRequestTest.lookupInASnapshotIsChargedWhileItReadsRows` and `documentLookupInASnapshotIsChargedWhileItReadsDocuments`.
