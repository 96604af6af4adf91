# Waiting lookups exhausted the heap

**Name:** `stress6-2`. **Found by** a tester of memory limits.

**Symptom.** About 190 index lookups that waited for one locked row ended a node with a heap of 512 MiB.

**Cause.** Each kept its page of entries through the wait, without a reservation.

**Fix.** The entries count toward `buffer_budget` until the page is complete, so further lookups get OVERLOADED.

**Test.** `AmplifiedRequestTest.lookupThatWaitsForARowIsChargedForItsEntries`.
