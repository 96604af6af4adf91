# `feed tail` needed a free snapshot

Entry: `connectors-11`. Found by a tester of connectors.

**Symptom.** With PostgreSQL, `feed tail` without a cursor exited with 1 while two snapshots were open.

**Cause.** `ChangeFeed.findLatestCursor` opened a snapshot to get its cursor.

**Fix.** It reads the feed with the cursor `latest`. The node takes the highest watermark of the coordinator shards and raises all of them to it,
so every acknowledged commit precedes the cursor and every later one follows it.

**Tests.** `ChangeFeedTest.latestCursorIsFoundAtTheSnapshotLimit`, and `FeedTest.latestCursorSeparatesEarlierFromLaterCommitsOnAllShards`.

**Cost.** The API has one more cursor value, which servers before 0.4.0 refuse.
