# Decoded requests and replies exhausted the heap

Entries: `clients-8`, found by a tester of the clients, and the gRPC part of "small requests with unbounded cost". A developer found the replies by reading.

**Symptom.** Two HTTP batches of 18 MB ended a node with 546 MiB.

**Cause.** The budget counts encoded bytes, while these forms take many times as much: the JSON tree and three copies of its text, the operations of a whole request,
the generated classes of a gRPC batch or unary reply, a hash table for each returned row, and a JSON reply in a doubling array.

**Fix.** Each form is bounded rather than charged, because a charge would refuse a legal request that is alone.

| Form | Now |
|---|---|
| JSON above 256 Ki characters | Arrays keep offsets, and parse one element at a time |
| Operations of a large request | Decoded one at a time |
| `TransactBatch`, unary replies | Wire bytes (`UnaryWire`) |
| Columns of one operation | TOO_LARGE above 4,096; no table has over 1,000 |
| Other gRPC requests | TOO_LARGE before parsing above 256 KiB, or 2 MiB for a schema change; backup messages are exempt |
| Returned rows | One array of values each (`RowColumns`) |
| HTTP replies | Written straight to the socket's buffer |

**Test.** `SmallHeapTest` runs a node process with 384 MiB. It replaces `HttpBackpressureTest.parsedValuesOfABatchAreReserved` (removed in `9e8dccc4`), which expected a charge for a tree that no longer exists.

**Cost.** A large JSON body is parsed twice. A malformed transaction in a gRPC batch is INVALID by itself, and no longer fails the call.
