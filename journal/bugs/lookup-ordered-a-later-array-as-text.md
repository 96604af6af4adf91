# A lookup ordered a later array or range as text

The remainder of [`transfer6-18`](lookup-ordered-a-later-number-as-text.md), which a tester of transfers found.

**Symptom.** With an index of `owner` and an `int[]`, the lookup of one owner listed `{10}` before `{9}`.

**Cause.** An entry held only the column's text.

**Fix.** `ContainerOrder` gives sort keys (R117) to the built-in ranges and multiranges, and to arrays of those, of integers, numbers, dates, times, timestamps, booleans, UUIDs, bytes, bits, MAC addresses, strings and enums.
Strings are ordered by code point, as in a column of their own. A first column gets no sort key, since no lookup by a key depends on its order.

The entry keeps the text, so equality and the limit of 1,024 bytes are unchanged. Only the trailing zeros of a `numeric` are dropped, for a type that no `key` can name; a unique index of 0.6.0 on such a type gets no sort key.
An order has at most twice its text's bytes and 100 more, so 16 columns still fit the limits of an entry and a cursor. For that, the order of a number with under 10 digits lost one byte. Text that is no value, which a restored column may hold, follows all values.

**Tests.** `ContainerSortKeyTest` compares random values of 39 types with the server's `ORDER BY`. `ContainerOrderTest` bounds the key of random text. `IndexSortTypeTest.finalizationKeepsTheEntriesAndTheEqualityOfLargeArrays` has rows at the limit.

**Cost.** The finalization and an import's publication rebuild these indexes too. An entry has up to three times its former size.

**The remaining types.** Refusing all of their lookups would have stopped the programs that ignore the order, so the common ones got a sort key in cluster version 8. Refusing only new indexes would have left the existing ones wrong.

| Type | Result |
|---|---|
| `jsonb`, `citext`; arrays of those, of floats and of `interval` | A sort key, with strings by code point. Numbers are encoded by exponent and digits, so `1e300` stays short. The entry omits the text, so that equal values tie. |
| Arrays of `inet` or `char(n)`, `timetz`, `tsvector`, a type of the user's, an enum without recorded labels | A lookup whose key precedes the column is INVALID. A null in `from` asks for the order of the text. |
| A range or array in a restored or imported table that is not written as PostgreSQL prints it | Its write aborts if an index would hold it, and it blocks the build of such an index, which names the row. Entries that 0.7.0 wrote stay until their rows are rewritten. |

Tests: `ContainerSortKeyTest`, `IndexSortTypeTest.finalizationOrdersALaterJsonbByItsValue`, `lookupIsRefusedIfNoSortKeyOrdersALaterColumn` and `TextHeldEqualityTest.indexOfACopyRefusesARangeThatItWouldMisorder`.
