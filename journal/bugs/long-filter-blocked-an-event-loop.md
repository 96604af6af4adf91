# A long filter blocked an event loop

**Name:** `transactions6-10`. **Found by** a tester of transactions.

**Symptom.** A scan with 3,000 conditions on 1,000 columns stopped all writes of its node for up to 4 s, and got RETRY.

**Cause.** Each condition walked its row from the start, and a page examined 2,000 rows whatever the filter.

**Fix.** A row is walked once, and a page makes at most 500,000 comparisons on each shard.

**Test.** `AmplifiedRequestTest.pageOfALongFilterExaminesFewerRows`.

**Cost.** A filter of over 50 conditions may need more pages.
