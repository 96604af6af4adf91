# A catalog fence outlived the change that a vouch discarded

**Found by** a developer, by reading, and shown in the simulator only. It has no entry name.

**Symptom.** A node had a schema change's fence in its coordinator log, but had not yet received the metadata. After a vouch for its empty peer, a write got UNKNOWN.

**Cause.** The catalog continued from the version before the discarded change, so it was below the fence. Later changes reused the discarded versions, by which caches tell catalogs apart.

**Fix.** The start of an [epoch](discarded-metadata-returns-after-a-vouch.md) skips at least 2^20 catalog versions.

**Test.** `DiscardedMetadataTest.catalogFenceOfADiscardedChangeRefusesNoLaterWrite`. A second lead did not reproduce: writes that waited at a gateway
with a discarded catalog reached no collection with a reused id.

**What remains.** A cluster with an external database skips nothing. PostgreSQL and MongoDB refuse a catalog that lacks their changes by its lower version, and would otherwise apply it.
`catalogFenceOfADiscardedChangeRefusesNoLaterWriteToAnExternalDatabase` was expected to fail.

**Cost.** The feed's `catalog_version` jumps after a vouch.

**Later.** `cluster recover` replaced `cluster vouch`, and the tests of a vouch [were replaced](../cluster-recover.md#replaced-tests-and-scripts).
