# A node's metadata calls starved each other

Found by a tester who rechecked [the fix for large catalogs](whole-catalog-in-every-metadata-call.md), which caused the first.

| Name | How it showed | Cause | Fix |
|---|---|---|---|
| `recheck-schemas-1` | After an outage of 8 s, a node with 100 reads a second failed them all for as long as the load lasted | The shared request ended at the deadline of its oldest caller, which was always about to expire | It lasts until its last caller expires, and each caller expires separately |
| `recheck-schemas-8` | With 1 MB of schemas, 7 of 24 simultaneous creations timed out | Each proposed a whole catalog for every version | A node has one proposal in flight, and bases the next on the response. After a timeout the newest update goes first |

**Tests.** In `LargeCatalogTest`: `readsRecoverUnderLoadFromAnOutageThatExceedsTheirTimeout`, and `concurrentCreationsSendEachCatalogOnce`, which counted 277 proposals for 24 creations and now counts 24.

**Cost.** A lost proposal delays the node's other updates until its resend.

**Left.** `recheck-schemas-8` remained with 3.75 MB of schemas: on a busy machine, 9 of 24 simultaneous creations succeeded, 11 got RETRY and 4 UNKNOWN, and an unrelated write took 2.1 s.
Each creation still replicated the whole catalog, and all had to end within 5 s. [A later fix](concurrent-schema-changes-failed.md) combines a node's updates in one proposal, and
`concurrentCreationsSucceedDespiteSlowProposals` passes.
