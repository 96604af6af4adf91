# A slow backup was refused by its own pages

Entry: `tools7-1`. Found by a tester of the operator's tools.

**Symptom.** With 18 documents of 12 MB, a heap of 768 MiB and a link of 50 Mbit/s, `backup --parallelism 16` failed with "unanswered requests fill the node's buffer_budget".

**Cause.** The pages in flight filled the budget for longer than the 10 s for which the client retries an OVERLOADED page.

**Fix.** `CutReader` repeats such a page once the other pages have arrived, and starts no other meanwhile.

**Test.** `BackupTest.overloadedPageIsRepeatedAfterTheOtherPages`.

**Cost.** If other clients keep the node overloaded, the backup fails only after a second round of retries for each page in flight.
