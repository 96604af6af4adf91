# A start on an unmounted location replaced the archive

`operator7-3`, found by a tester of the operator's tools.

**Symptom.** `archive start` created a new archive under the mount point, with the default retention.

**Cause.** A start created a header wherever there was none, and compared only the URL with the running archive's.

**Fix.** A start at the cluster's last location needs a header there, and replaces no running archive.

**Test.** `ArchiveTest.unmountedLocationGetsNoPointAndNoNewArchive`. It replaces `emptiedLocationGetsNoPointUntilTheNextStart`, which expected the new archive.

**Cost.** After deleting an archive, an operator must give the next one another location.
