# Column types, column changes and imports

## Decimals, dates and uuids

New stored types would have needed a second escrow, new key encodings and new tags in the fingerprinted commands. Instead a column converts at the edge:
a decimal is stored as its unscaled int64, a date as its day and a uuid as 16 bytes. A decimal's precision is one more bound for escrow. No encoding
changed, so ids of release 0.1.0 stay duplicates. JSON numbers had been parsed as doubles, which hold 15 of a decimal's 18 digits; they now stay exact until the column is known.

One run of `bench interfaces` on a loaded machine, about 0.6 s for each figure, in requests a second. It shows no large gap, and nothing finer:

| Feature | Java client | Unary gRPC | HTTP |
|---|--:|--:|--:|
| 1,000 int64 adds | 353 | 255 | 282 |
| 1,000 decimal adds, keyed by uuid and date | 347 | 213 | 222 |
| A scan of 10,000 int64 rows | 107 | 36 | 106 |
| A reverse scan of 10,000 rows of the new types | 78 | 36 | 119 |

## Dropping a column

Rows are positional, so a dropped column keeps its position and no row is rewritten. Erasing the value whenever a row is decoded looks natural and is wrong:
a prepared add may still have to apply to it. Only a write under the exclusive lock erases it.

An old binding would then show the erased value as null, so a shard refuses it. A new leader whose node has a stale catalog would not know to. The shard therefore
logs the version that it has written under, and its next leader waits for that.

## Changing a bound

Leaving existing rows unchecked is cheapest, but a row outside its bounds then refuses even the adds that move it closer. One scan after the change is enough for safety,
but a bound that is about to be refused would meanwhile abort transactions for good. So narrower bounds scan twice, and a violation in the second scan restores the old ones.
On a loaded machine the command took 10.5 s for 1,000,000 rows, which is past the client's default timeout, so this call has its own.

At first only the requesting node knew that the second scan was due, so its crash, or a lock timeout in that scan, left a row outside the bounds for good. The catalog now keeps the
old bounds until a scan has passed, and the metadata shard's leader repeats the scan. They are in the catalog because a backup holds that, and not the rest of the metadata.

While the scan is due, a write must satisfy the old and the new bounds. That intersection was a `Column`, which cannot have `min` above `max`, so disjoint bounds were refused
even on an empty table. Enforcing only the new ones would let a failed scan restore bounds that newer rows violate, and widening first would leave the wider ones after a failure.
The intersection is now a `Bounds`, which may be empty: only null can be written until the scan ends.

## The size of a row

The limit applied to the encoded row. A new column's default, or an add that lengthens a number, could take a stored row past it, and its export could not be imported.
Leaving defaults out of the export would not cover adds. The limit now counts only strings and bytes that differ from their defaults, which neither event changes.

## Files from other databases

The test files were written by PostgreSQL's `COPY` and by `mongoexport`. They showed an offset with seconds (`+05:53:28`), and that CSV leaves the string `\N` unquoted.
So `\N` cannot simply be refused or read as null in CSV. It is a string if the file writes null as an empty field somewhere, and otherwise the import stops and names both options.
A `.tsv` file with a header may come from a spreadsheet, so there a backslash or a leading quote needs an explicit `--format`.

## Silent misreads

| Input | What was wrong | Now |
|---|---|---|
| A tab-separated header | It needed a majority of known names, and one of two is none. With string columns it then loaded as a row. | One known name makes a header. A line of words that fits string columns is refused unless an option says what it is. |
| `00FF` as bytes | Hexadecimal digits are valid base64. | Refusing each such field would stop most large base64 files at some `AAAA`. One field that is only base64 is too little evidence, since it may be a stray word. So the column's majority decides, and otherwise `--bytes`. |
| The ids `"1"` and `1` | Both become the key `1`. | Remembering every key would make memory grow with every file. Only a file with several id types is read again, holding the keys of its rarer types. |
| `cluster.yaml` | Jackson's tree applies YAML 1.1 types, returns an alias's name, and stops after one document. | SnakeYAML's node graph, which has the text of each scalar and resolves aliases. |
| The year `+12345` | It was accepted everywhere, so that rows of 0.1.0 stay addressable and their exports import. | Lookups accept it and writes do not. An import writes through ordinary transactions, so it marks an export's values with a suffix that no date library produces. |

Of 263 generated respellings of five sample files, one more was misread: a spreadsheet's empty row in a `.tsv` file became a row of empty strings. A row of totals,
and a space after each comma in a string column, still load as data: the first is a valid row, and the second is what RFC 4180 specifies.
