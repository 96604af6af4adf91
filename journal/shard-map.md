# The shard map

**Problem.** A split of a shard had no place to take effect. `ShardCounts` came from `cluster.yaml` and located every id and key, and a shard's database server and feed partition were its index modulo a count, written out in four classes.

**Decision.** `ShardMap` owns those rules. A map is the founding counts and a list of splits, each with its catalog version, so no stored map can have a gap or an overlap. A shard's server and partition follow its founding ancestor.

| Lookup | Table for 32 shards | |
|---|--:|---|
| An entry for each slot | 128 KiB | Rejected by this size, without a measurement: hashed keys would miss the first-level cache. |
| Binary search over the ranges | 128 bytes | Rejected: five unpredictable branches. |
| Even buckets, doubled when a split needs it | 128 bytes | Chosen. The index is the former `slot * count / 65536`, so the founding map adds one load. |

**The catalog holds only a changed map.** `Catalog.EMPTY` and the decoders of backups and archives do not know the founding counts, so a catalog without a map means the founding one. It is still written as format 5, and no stored byte changes. The map is not in the protobuf message, which clients receive. A logical restore divides the data again, and so drops the map.

**Requests name a version (R60).** `Execute` already has a catalog version, so each split records its own, and only the forwarded coordinator request gains a field. A leader compares it with its node's catalog. That catalog can lag, so [a sealed parent](splits.md) waits for it. Feed calls and raises of the minimum catalog version fail on a stale map, and do not fetch a new one.
