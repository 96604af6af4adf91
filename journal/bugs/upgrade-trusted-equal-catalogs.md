# An upgrade from 0.1.0 trusted equal catalogs

**Names:** `tools-10`, and entry 10 of the earlier issues. **Found by** a tester of the operator's tools.

**Symptom.** After a reboot, an upgrade without upgrade ids served another cluster's row directory: a balance of 999 with a charge of 25.

**Cause.** Directories that share no shard confirmed each other by their catalogs, and the upgrade id was optional.

**Fix.** Each set of nodes that common shards link needs evidence that it belongs to the cluster: it contains all nodes, one of them has a witness,
or all have the upgrade id. Otherwise the upgrade waits and asks for the id. `local start` writes one if the directories are plain subdirectories on one
file system, where no wrong volume is possible.

**Tests.** `LegacyConfirmationTest.equalCatalogsAloneConfirmNoDirectory`, `replicasOfAShardNeedOneSyncMarkerAmongThem` and `LocalUpgradeIdTest`.

**What remains.** A foreign directory that is given the id joins, as does one that was copied into a local cluster.
[The data holds no evidence](../lineage.md#directories-of-010) that could contradict the operator.
`LegacyConfirmationTest.foreignDirectoryWithTheUpgradeIdWaits` was expected to fail.

**Cost.** An operator who skipped the id and rebooted must write it and restart the nodes, unless they all hold the same shards.

**Later.** The tests above that no longer exist [were replaced or deleted](../cluster-recover.md#replaced-tests-and-scripts), and none is expected to fail.
