# Legal requests that could not be served

A tester of clients found all three.

## Deep HTTP pipelining (`clients-14`)

Of 2,000 pipelined requests, 8 were answered before the connection closed. Netty's codec allows 128 unanswered requests, and decodes all of a read of up
to 64 KiB even after reading has been paused.

A read now has at most 16 KiB, and the codec's limit is above the number of requests that fit in it. A large body takes more reads.
The test is `HttpBackpressureTest.everyPipelinedRequestIsAnswered`.

## A reply over 64 MiB (`clients-15`)

A read of 1,390 rows of 999 `uuid` columns and a document of 8 MB broke the client's stream on every resend. The limits counted a uuid at its 16 stored
bytes, and it is sent as 36 characters. Decimals, dates and timestamps grow too.

The gateway now also limits the sum of the results, the names and this growth to 63 MiB, and the server charges the growth to `buffer_budget`. Adding
it to the limit of 24 MiB on names would have refused the same read of 1,000 rows, which fits a message.
`ReplyAccountingTest.readWhoseUuidsExceedOneMessageIsTooLarge` runs both reads.

## Large rows on many shards (`clients-7`)

With 64 row shards and rows of 700 KB, every table scan was `TOO_LARGE`, even with `limit: 1`. Each shard returned at least one row.

In a table scan, a shard now stops before the row that takes it past three times its share of the page, and gives that row's key as the cursor. The
row at the cursor is always returned. Snapshots use the same rule. The factor keeps all shards' pages within the limit on results, and lets a row of
1 MiB start a page on up to 23 shards. The test is `LargeRowScanTest`, with and without a snapshot.

**Cost.** With more shards, a page may be empty before a large row, and a table of such rows is read one row a page.
