# The dashboard was green over an archive that hung or failed

**Symptom.** The header was green while an archive hung before its first point, for 2 s after each load of the page, and for the first 5 s of a failure. No index build was shown.

**Cause.** An archive without a point was `starting` however long its round took, and the page took that for healthy, like a status that had not arrived. It showed the archive's status one poll late.

**Fix.** An archive without a point is `behind` once a round has run for 5 s. The header is green only for an archive that is stopped, or current without a problem, and it is drawn again when that status arrives.
An inspection lists the unfinished indexes. Only the shards know whether one is built, so the node looks up an empty range of each index until it has seen it serve. That needs no new peer message.

**What failed.** The lookups first ran beside the inspection, and were repeated for a built index with a pending constraint. So an idle cluster always showed a transaction, which seed 833000021 found.

**Tests.** `ArchiveTest.archiveThatHangsBeforeItsFirstPointIsBehind`, `DashboardDataTest.indexIsListedUntilItIsBuilt`, and the last two of `dashboard.test.js`.

**Cost.** A node's first inspection looks up each index once, 50 at a time. A build shows no progress, and is omitted while its shards do not answer.
