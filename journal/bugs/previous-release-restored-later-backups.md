# The previous release restored later backups, and no earlier archive point

**Found by** reading the changes of cluster version 7, and shown with the programs of both releases.

**Symptom.** Release 0.6.0 restored a backup, and imported an export, of a finalized cluster. Both then answered a true resend with ID_CONFLICT. It also refused an archive point from before the finalization once later points existed, although that is the documented way back.

**Cause.** Version 7 changed the fingerprints, but neither the manifest's format nor the export's. The archive had raised the format of its points, and a search by time reads later points too.

**Fix.** The node that takes a cut reports the cluster version that it then knows to be required. From 7 the manifest has format 4 and the export format 6, and the node refuses the `backup` of 0.6.0, which would write format 3. A point keeps format 1 and carries its run in the name of its catalog, which has format 2. `ExportFeatures` lacked the phase `REVALIDATING`, which 0.6.0 cannot decode.

**Tests.** `BackupTest.formatVersionFollowsTheClusterVersion`, `RollingUpgradeTest.backupByAReleaseThatMislabelsItIsRefused`, `PointSearchTest.onlyTheCatalogOfAPointWithARunHasALaterFormat`, `ExportFeaturesTest`.

**Cost.** A scheduled `backup` must run the new release from the finalization on.
