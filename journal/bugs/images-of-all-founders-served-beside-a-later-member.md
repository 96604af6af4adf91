# Images of all founders kept serving beside a later member

**Name:** `last9-1`. **Found by** a tester of the promises. Release 0.6.0 has it too. It is open, and no fix was tried yet.

**Symptom.** Three nodes started on images from before a fourth was added. When that one returned with its current disk, all four served the old value and took writes. The guarantees say that such images stop once a member reaches them.

**Cause, by reading.** `DependencySurvey` counts the members of the images' own metadata, which all answer. So the shards skip no terms, and have no gap to compare. `MetadataCache.adoptIfNewer` then adopts the later metadata.

**To try.** Count the further nodes of `cluster.yaml` as members. And a copy of the metadata above the version of its confirmed leader proves a loss.

**Test.** `LateAnswerTest.imagesOfAllFoundersStopWhenALaterMemberReturns` is expected to fail.
