# A lookup ordered a later array or range as text

The remainder of [`transfer6-18`](lookup-ordered-a-later-number-as-text.md), which a tester of transfers found. **Partly open.**

**Symptom.** With an index of `owner` and an `int[]`, the lookup of one owner listed `{10}` before `{9}`.

**Cause.** An entry held only the column's text.

**Fix.** `ContainerOrder` gives sort keys (R117) to the built-in ranges and multiranges, and to arrays of those, of integers, numbers, dates, times, timestamps, booleans, UUIDs, bytes, bits, MAC addresses, strings and enums.
Strings are ordered by code point, as in a column of their own. A first column gets no sort key, since no lookup by a key depends on its order.

The entry keeps the text, so equality and the limit of 1,024 bytes are unchanged. Only the trailing zeros of a `numeric` are dropped, for a type that no `key` can name; a unique index of 0.6.0 on such a type gets no sort key.
An order has at most twice its text's bytes and 100 more, so 16 columns still fit the limits of an entry and a cursor. For that, the order of a number with under 10 digits lost one byte. Text that is no value, which a restored column may hold, follows all values.

**Tests.** `ContainerSortKeyTest` compares random values of 39 types with the server's `ORDER BY`. `ContainerOrderTest` bounds the key of random text. `IndexSortTypeTest.finalizationKeepsTheEntriesAndTheEqualityOfLargeArrays` has rows at the limit.

**Cost.** The finalization and an import's publication rebuild these indexes too. An entry has up to three times its former size.

**Left.** `IndexSortTypeTest.lookupOrdersALaterJsonbByItsValue` is expected to fail. None of these was built:

| Type | Why it has no sort key |
|---|---|
| `jsonb`, `citext` | PostgreSQL compares their strings by the database's collation, and no `COLLATE` clause applies to a `jsonb`. A shard encodes entries without the server, also in a restored copy, so it cannot have that order. An order of Twofold's own, with strings by code point, is possible. |
| An array of `inet`, `cidr` or floats | An order of a fixed width takes 130 bytes for `::` and at least 8 for `1`. An array that 0.6.0 indexed would exceed the 5 KiB of an entry, and lose its row. It needs an order of variable width. |
| An array of `interval` or `char(n)` | Equal values need one text in the entry, which must not be longer than any of their spellings. |
| A range in a restored or imported table that is not written as PostgreSQL prints it | No server parses it, so `(1,5)` is ordered by those bounds and not as `[2,5)`. |
| A range or another type of the user's, and an array of a domain | The catalog has only its name. |
