# Attaching ordinary PostgreSQL schemas

## Problem

No table of two public samples could be attached: Northwind (14 tables; github.com/pthom/northwind_psql) and Pagila 3.1 (15; github.com/devrimgunduz/pagila).
A flush must not fail after its commit (R9), and 0.5.0 refused everything that it could not check itself.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who checks json, enums, checks and index sizes | PostgreSQL, in a dry run on an empty temporary copy | A parser for each type, which would drift from the server. A trial on the real table, which would lock its rows against the flush. |
| Where the flags are | `SqlTraits` on each column in the catalog | New column types, which released clients cannot decode. Flags that each leader reads from the database: a gateway needs them to choose locks and the feed's form. |
| A trigger on the copy | One copy, whose triggers have a `WHEN` on a setting, so that the old row enters without them | `session_replication_role`, which needs a superuser |
| Whether an expression is immutable | The function ids and node kinds of its stored tree | The volatility that its functions declare, alone: a `CHECK` may call `now()`, and `text::date` has no function id. |
| A computed unique or foreign key column | Allowed: probes come from the final row | Refusing it, as first designed |
| A B-tree on several long strings | A dry run | A native limit for each column, which would refuse one long value beside a short one |
| `char(n)` with a trailing space | Refused | Trimming, which would make two keys name one row |
| A retry of an interrupted attachment | Revert the recorded DDL and plan again, in one transaction | Storing the planned catalog changes, a second format |
| Detaching one of two linked tables | Allowed; the key returns with the second, as `NOT VALID` if the owner has violated it | Refusing it. That was safer, but a loop over `table detach NAME` is the obvious use. |
| A new check on a column with dry runs | Rebuild the copy | Stopping the table, which stalls the same unflushed rows and all others too |
| A restore | Drops the traits | Keeping them: no database of the new cluster has the checks. |

## Wrong guesses

- `CheckConstraints` narrowed bounds before it had parsed a whole expression. That was harmless while a failure refused the table, and wrong once it meant a dry run: `(a > 0 AND b > 0) OR c` would have bounded `a`.
- Pagila's `film.fulltext` is `NOT NULL` and set by a trigger, so the first build demanded it in each insert. Such a column may now be omitted.
- Java and PostgreSQL print one `real` differently, as 77702460 and 77702464. They are the same 32 bits, and Twofold always derives its text from those.
- Each dry run set its search path, and the driver then prepared every statement again. Setting it once for each session cut what a dry run adds from about 7 ms to about 4 ms. That is the median of sequential updates over HTTP, which took 4 to 6 ms without one, on four shared cores that ran nine nodes and PostgreSQL 18.
- The copy first had its table's name, for `TG_TABLE_NAME`. It then hid that table from a pooler's next client, and from a function with its own search path, which read an empty table unnoticed. It now has a private name, and such a trigger is refused.
- A dry run checks the given text, and the flush writes the returned text. For `bpchar` without a length those differ by spaces that a check can see, so it is refused. PostgreSQL also cannot parse its own text of the lowest `interval`, so a changed text is now tried a second time, and an attachment parses the stored ones.
- `pg_locks` alone missed a read in a block that an exception had ended. The transaction's scan counts show it. A handler in a function that the trigger calls can still swallow the error of a write.

The guard's new conditions cost a table without them nothing measurable: on those cores a read's statement took 0.266 ms with release 0.5.0, and 0.265 ms now.

## The samples

Each ran on PostgreSQL 18.6 as its owner, no superuser, on nine processes, with a kill, a pause or a crash of PostgreSQL every few seconds.
For 60 s, each random write also went to a reference database that kept its constraints and triggers. For another 60 s, eight clients raced on a few keys. Then `table detach --all` ran.

| | Northwind | Pagila |
|---|---|---|
| Attached | 14 of 14, with 13 statements | 15 of 15, with 54 statements |
| Compared writes, and those that committed | 3,684; 1,833 | 2,273; 988 |
| Verdicts that differed from the reference | 0 | 11, all stricter: 9 nulls that a trigger would have replaced, and 2 deletions that a partition without the foreign key references |
| Tables that differed from the reference, apart from computed times | 0 | 0 |
| Racing transactions, and those that committed | 16,601; 5,322 | 8,210; 2,251 |
| Tables that differed between Twofold and the detached database | 0 | 0 |
| Constraints that are not valid afterwards | 0 | 0 |
| Difference in `pg_dump --schema-only` | The indexes in key order of tables with text keys | None |

An earlier run of Pagila on PostgreSQL 15, which drops foreign keys, ended in the same way.
