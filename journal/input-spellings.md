# Spellings of real files

Six small inputs were saved again in 253 ways: a CSV file, rows and documents as JSON lines, a mongoexport file, a schema and a transaction. With the earlier reports, these needed a change:

| Input | Before | Now |
|---|---|---|
| `$date` with `-0700`, or with a space for the `T` | Kept as typed, so equal times differed | Parsed like a CSV timestamp |
| `{"$binary", "$type"}` of mongoexport before 4.2, and `$uuid` | Kept as objects | Strings, like the later forms |
| `_id` not first | "unknown field" | The first object's names decide the format. |
| A byte order mark in JSON | Refused | Ignored |
| Semicolons or tabs in a `.csv` file | Refused, with the option named | Taken from the header, since no column's name can contain them |
| A space after each comma | Stored in each string, silently | `--spaces trim` or `keep`, if the header has them too. Trimming unasked would change a key that earlier releases kept. |

Local dates, thousands separators and title rows stay errors that name the line and the value.

## Extended JSON in backups of 0.2.0 and 0.3.0

Those releases wrote one text for an ObjectId and for an object with the member `$oid`, so only the operator can choose. The manifests of 0.2.0 to 0.4.0 share format 2, which seemed to force
the option on backups of 0.4.0 too. But the catalog inside has format 2, 3 or 4, one for each release, so those restore as before. The choice becomes a part of the restored directory's backup id,
so machines that chose differently do not form a cluster.
