# Indexes on document paths

Finding a driver's trips meant a filtered scan of the whole collection. Row indexes existed, but their safety rests on one participant that owns the shard's log. A document participant owns nothing:
it has get and compare-and-set, recovers no locks, and may run beside a stale twin with another catalog.

## Who computes the entries

These were compared on paper.

| Option | Verdict |
|---|---|
| The store derives entries from each body, as MongoDB does | A lookup must also see prepared writes, so the store would have to decode intents. The participant needs the same values for its locks, so each write would parse the document three times. |
| The store keeps a list of each document's entries, and a write replaces that list | No old body is needed, but the list doubles the records, and a build must merge into it. |
| A lookup reads every intent of the shard | Hundreds of intents under load, for each lookup. |
| The participant sends the entries to add and remove with each compare-and-set | **Chosen.** It costs one more read of the old document, only when an indexed path is written. |

Adding at the prepare makes the entries a superset, which a lookup filters by reading each document. That has two dividends: snapshots need no knowledge of intents, and the same 150 lines
serve the built-in store and MongoDB, whose entries stay in the shard's log. The plan had MongoDB as a later step, and it needed only a view that joins two sources.

## The fence

A row leader maintains every index of its own catalog. Here the writer may be on another node, and its compare-and-set may arrive late, after the build has passed its document.
A fence at the coordinators would end every open transaction on the collection, and a shard could not tell when it is complete. Instead each prepare names the version of the indexes that it has maintained, and the store
refuses any other. My first draft refused only older versions. But a participant that is *ahead* has stopped maintaining a dropped index, which the store would still confirm to a stale reader. With equality, a drop needs no rule like R114.

## What a key scan's confirmation could not do

A key scan accepts any listed document that the attempt had read before, since the scan includes those. For an index that is wrong: a stale listing may miss the entry of a document that the attempt read for another reason.
A lookup therefore remembers the entries that it examined.

## Long values and wrappers

A row whose values exceed 1,024 bytes is refused, which needs a blocked build and an undo. Documents have no schema to warn their writers, so a long value is cut and gets a SHA-256 digest. Equality stays exact, and only the order past 1,024 bytes is lost.

The first version indexed only JSON scalars. In MongoDB the usual reference is an ObjectId, which is the object `{"$oid": ...}` here, so a unique index would have covered nothing. The wrappers now count as scalars in both stores,
because the gateway that encodes a lookup's key does not know the store's mapping.

## Found by the simulator

The version gate read the node's own cluster version, which is 0 just after a start, so `add-index` was INVALID in one of the first 150 seeds. It now asks the metadata, for row constraints too.

Eight mutations, at least one for each of R180 to R185, all failed `DocumentIndexTest`. R186 and the second sentences of R181 and R182 were not mutated.

## The build

These figures are from four shared, saturated cores, with one replica, 300,000 trips and 4,000 check-ins a second, so only their ratio means something.

| Reading the documents | Successive builds (s) |
|---|---|
| A get of each: three point reads, through the read cache | 4.7, 3.0, 2.4 |
| A scan of heads and one of bodies, parsed on a worker | 3.1, 2.6, 2.3, 1.7 |

I expected more, but this data fits the cache, where a get is cheap. The scans stay because they leave the cache to the check-ins. MongoDB and large documents still use gets.

The first `document-index-build` failed its audit with 90,866 violations. The fault was the workload's: it put its trips after the warm-up, over the readings that they already had.

## On 32 idle cores

`75bf5bd7`, three replicas, 2,000,000 trips and 40,000 check-ins a second for 15 s. Nothing failed, and every audit passed.

| Workload | Lookup p50, p99 (ms) | Check-in p50, p99 (ms) | Cores |
|---|---|---|--:|
| `document-lookup`, 1,000 a second | 20.1, 30.1 | 8.7, 15.4 | 12.6 |
| | 17.3, 26.8 | 8.2, 14.7 | 13.2 |
| | 17.4, 26.6 | 8.1, 14.1 | 12.7 |
| `document-index-build`, three builds of 4.7 to 6.2 s | | 8.3, 29.2 | 14.9 |
| | | 8.3, 29.8 | 14.8 |
| | | 9.0, 30.8 | 14.4 |

A lookup takes twice a plain read's 8 ms, like a row lookup. I have not profiled it. It waits twice for the slowest shard, and each shard reads its documents one after another, so prefetching them is the first thing to try.
