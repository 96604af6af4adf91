# A start at an unmounted former location created a new archive

`imports7-7`, found by a tester of the fix for `operator7-3`.

**Symptom.** An archive with a retention of 90d was stopped, and the cluster archived to a temporary location. `archive start` at the first location, before it was mounted again, created an archive under the mount point, with the default retention of 14d.

**Cause.** `ClusterArchive.prepareTarget` required a header only at the cluster's last URL.

**Fix.** The metadata keeps each URL that the cluster leaves, and a start there requires a header too.

**Tests.** `ArchiveTest.unmountedFormerLocationGetsNoNewArchive`, `unmountedFormerPathOfTheSameArchiveGetsNoNewArchive`.

**Cost.** A location that was emptied on purpose cannot be used again; a subdirectory can. Locations that 0.6.0 left are unknown.
