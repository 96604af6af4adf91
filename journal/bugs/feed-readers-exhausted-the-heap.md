# Readers of one large feed entry exhausted the heap

Entry: `feed-3`. Found by a tester of the feed.

**Symptom.** Eight readers reached a transaction of 1.9 million values, and coordinator nodes with 546 MiB ended with `OutOfMemoryError`.

**Cause.** Reads were limited by count. A shard sent its next entry whatever its size, and the reader decoded it to maps of objects.

**Fix.** A shard reports the size of an entry that does not fit. The reader reserves that from `buffer_budget` and asks that one shard again. A page can end between
two shards' entries of one stamp, so it never needs two large entries at once. Operations stay in their wire bytes (`EncodedOperations`) until the reply is encoded.

**Tests.** `BufferAccountingTest.feedEntryIsReservedWhileItIsRead` and `largeFeedEntryIsRefusedOnlyWhileTheBudgetIsFull`. The first had an entry of 1 MB and now has one
of 5 MB: pages of up to 4 MiB stay bounded by the count of reads, and are charged once they are merged.

**Cost.** An entry above its shard's part of a page always takes a second round trip. Operations are decoded on the I/O thread.
