# Filters and secondary indexes

Finding a vehicle by its plate meant reading the whole table in the client: 0.7 to 4 s for 2,000,000 rows.

## Filters

A filter is the store's check, evaluated on the shard. The open question was the work for one page. Examining only the shard's share of `limit` makes a rare match
take thousands of requests, and examining until the page is full has no bound. A shard now examines a fixed count (2,000 rows, or 500 documents, which are locked one by one),
and the cursor moves past what it rejected. A document is read once, at the common prefix of the scan's path and the filter's.

## Local indexes

| | Local | One hidden table for each index |
|---|---|---|
| A changed value | The same prepare | A second round, and two more prepares |
| A lookup | Every shard | Two dependent rounds |
| A split | Entries follow their rows | As any table |

Local indexes reuse the scan's fan-out, merge and range locks, and leave the commit path alone.

## Who builds

The first plan had a coordinator-side driver: fence the catalog, write each page's entries in a transaction under a range lock, and publish a phase. It was dropped on paper:

- The fence ends every open transaction on the table, and each page's lock stops the check-ins in its range.
- A restore and a new attachment need the same build, with nobody to drive it.
- A phase in the catalog cannot say that one restored shard lacks its entries.

So each leader builds whatever its catalog lists and its own state record lacks. It needs no lock, because the loop that applies commits also applies the page: the only race
is a commit between the read and its callback, and that commit has already written the entries that matter. A backup therefore needs no new format.

## What the first draft missed

Both were found by reasoning, and each now has a test.

- A drop can reach a shard while a lookup there is open or prepared. Writers then stopped taking the intention locks, so a phantom could commit before the reader. Ending the
  reader by the catalog's fence is too late, since the shard can learn of the drop before the coordinator does. Writers now wait for those locks (R114).
- The index id was part of the request's fingerprint, so a resend after a rebuild or an import would have got ID_CONFLICT. The fingerprint has the name instead.

Truncating long values would have spared the limit of 1,024 bytes, but breaks the order of the columns that follow.
