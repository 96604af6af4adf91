# Clocks that were briefly behind deleted a fresh commit's results

`core8-3`, found by a tester of the core.

**Symptom.** All clocks were an hour behind for 4 s. The resend of an id without a time, which had committed then, got `results_omitted` 4 s later. An abort lost its message likewise.

**Cause.** The outcome got the slow clocks' time, which was below the watermark.

**Fix.** Results expire by the watermark or by the oldest sample of `Retention`, whichever is lower. Each reading lowers that sample, and it now stays until the next one is a retention old. No outcome gets a time below it.

Raising the outcome's time to the watermark plus the retention was rejected: it is the visible `commit_time`, and would be in the future after the retention is raised.

**Test.** `RecordExpiryTest.slowClocksExpireNoResultsEarly`.

**Cost.** After such an error, other results stay longer by its size, for at most one retention. Results that had expired and were still stored can reappear meanwhile.
