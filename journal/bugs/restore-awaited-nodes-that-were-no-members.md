# A restored cluster waited for nodes that were not its members

**Name:** `recheck-lineage-8`. **Found by** a tester of the fixes for outdated directories.

**Symptom.** A backup was restored to the three founders of a `cluster.yaml` that listed two more nodes. No shard had a leader after 45 s.

**Cause.** The metadata survey awaited every listed node, because the directories could be old copies from before those nodes took over.

**Fix.** `restore` leaves in each directory the request that `init` leaves, which is valid for an hour and in no copy. A founder that starts with it
awaits only the other founders.

**Tests.** `RestoreTest.onlyOriginalDirectoriesAreFoundedWithoutTheOtherListedNodes` and `InitFoundingTest`.

**Cost.** Block-level images of the restored directories keep the request, and so can found a rival during that hour while no member is reachable.
Directories that are copied, or first started later, still wait for all listed nodes.
