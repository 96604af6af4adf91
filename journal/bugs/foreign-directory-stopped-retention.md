# A foreign directory stopped the archive's retention

`reports6-8`, found by a tester who followed users' reports.

**Symptom.** A NAS created `@eaDir` among a base's parts. Each pruning failed there, later shards were never pruned, and `earliest_time` named deleted points while the state was `current`.

**Cause.** The pruning deleted every unreferenced name, stopped at the first error, and updated `earliest_time` only after a success. It also deleted points before it read the bases that it keeps.

**Fix.** It deletes only names of parts and catalogs, reads those bases first, and continues with the other shards. `earliest_time` is read afterwards in any case. Ten failures in a row make the archive `behind`.

**Tests.** `ArchiveTest.retentionIgnoresForeignNames`, `retentionKeepsThePointsBeforeADamagedBase`.

**Cost.** A damaged base holds the pruning up until the next base is the oldest that is needed.
