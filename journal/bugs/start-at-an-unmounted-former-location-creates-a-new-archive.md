# A start at an unmounted former location creates a new archive

`imports7-7`, found by a tester of this round's fixes. **Open.** It is the remainder of `operator7-3`.

**Symptom.** An archive with a retention of 90d is stopped, and the cluster archives to a temporary location. `archive start` at the first location, before it is mounted again, exits with code 0 and creates an archive under the mount point, with the default retention of 14d. It showed in 2 of 2 runs. Without the temporary location, the start is refused.

**Cause.** `ClusterArchive.prepareTarget` requires a header only at the cluster's last URL. For a former archive, `ArchiveConfig.applyTo` keeps the mode and the retention, but no URL.

**Fix.** None was tried, for lack of time. Proposed: keep the URL of each former archive, and require a header there too.

**Test.** `ArchiveTest.unmountedFormerLocationGetsNoNewArchive`, expected to fail.
