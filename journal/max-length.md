# Strings with a length

`varchar(n)` is the commonest type that kept a table from being attached. A flush of a longer string would fail after its commit (R9), and a cast would truncate it.

| Option | Result |
|---|---|
| Each shard learns the limits by inspecting the table | No new field, but a leader could vote before its first inspection, and a backup would lose the limit. |
| `max_length` in the catalog | Chosen. The shard checks it where it checks a row against its store, so puts, expressions and creating adds share one check. |

A B-tree on such columns is accepted if four bytes for each character, and 24 for each column, stay within 2,600 bytes. A test flushes 640 random characters of four bytes.
`char(n)` and `real` are still refused: their values change on the way in, by padding and rounding.
