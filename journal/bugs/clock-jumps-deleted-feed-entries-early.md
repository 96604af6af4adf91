# Clock jumps deleted feed entries early

`feed-4` and `feed-9`, found by a tester of the feed.

**Symptom.** After all wall clocks jumped an hour ahead, an entry with a retention of 60 s was deleted after 38 s. After they jumped back on an idle
cluster, a new entry with a retention of 24 s was deleted after 2.8 s. Readers got EXPIRED.

**Cause.** Deletion took an entry's age from its stamp, which follows the wall clock. It compared the stamp with a retention clock that followed the wall
clock at up to twice the real speed, and never moved back.

**Fix.** The retention clock advances by the leaders' monotonic time alone. `FeedAgeIndex` stores the newest stamp at each advance, and a sweep deletes up
to the last sample that is older than `feed_retention`. Limiting the old clock to real speed was rejected: entries stamped after a forward jump would
have stayed for the length of the jump.

**Tests.** `FeedClockJumpTest` checks that entries stay after either jump, and that they still expire.

**Cost.** Time without a leader does not count, so entries stay longer after downtime. With the default retention, a shard that commits stores one sample
of 17 bytes every 10 s. The feed's state has format 3. Entries of earlier formats have no samples, and stay for one full retention after the upgrade.
