# After an import during an upgrade, nodes of 0.5.0 could not change the metadata

Entry: `growth6-1`. Found by a tester of upgrades and splits.

**Symptom.** `cluster set` through a node of 0.5.0 got UNKNOWN, and a split that such a node led never finished.

**Cause.** The publication stored the export's catalog, with fields of version 6, without a gate. Nodes of 0.5.0 dropped those fields, computed another digest of the catalog, and had their proposals ignored.

**Fix.** `ExportFeatures` lists what a catalog needs, its column traits, dropped document indexes and own imported catalogs included. The command checks that before it begins, and the node before it publishes. A cluster that has met the bug recovers once its last node of 0.5.0 is upgraded.

**Tests.** `ImportIndexesTest.constraintRefusesTheImportUntilTheUpgradeIsFinalized`. `nodePublishesNoCatalogThatItsClusterVersionLacks` covers the node's check.

**Rejected.** Extending the test that selects the catalog's format would change the encoding of stored catalogs, and so their digests, which is the same bug between 0.6.0 and 0.7.0.

**Cost.** None.
