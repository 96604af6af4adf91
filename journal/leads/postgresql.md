# Leads about PostgreSQL

Unproved suspicions about 0.6.0 and its fixes, and what became of each.

| Lead | State |
|---|---|
| A subscription writes a partitioned table while the cluster is stopped | [Fixed](../bugs/writes-bypassed-the-guard-of-a-partitioned-table.md) |
| A partition is attached or detached during a snapshot of 17 tables | [Fixed](../bugs/snapshot-lost-the-rows-of-a-dropped-partition.md). By reading: each read compares the whole list of partitions. |
| A check with a cast to text depends on the time zone | [Fixed](../bugs/check-in-another-time-zone-failed-a-flush.md) |
| A partition's own check on the whole row is neither refused nor copied | [Fixed](../bugs/partitions-check-without-a-column-was-attached.md) |
| A unique index with `bpchar_ops` ignores trailing spaces | [Fixed](../bugs/unique-index-with-another-equality-was-adopted.md) |
| A `real` column references a `double precision` key | [Fixed](../bugs/foreign-key-across-a-cast-lost-its-parent.md) |
| A foreign key stays `NOT VALID` after one of its tables is attached again | [Fixed](../bugs/violated-foreign-key-returned-wrongly.md) |
| A table with another key type is created under a detached parent's name | [Fixed](../bugs/foreign-key-was-lost-when-its-parent-returned.md). By reading: linking the parent compares the types. |
| A detachment loses a unique constraint's options, and moves its comment | [Fixed](../bugs/unique-index-returned-without-its-options.md) |
| A default outside its column's bound is refused | [Fixed](../bugs/default-outside-its-bound-was-refused.md) |
| `--dry-run` accepts an invalid name, or too many constraints | [Fixed](../bugs/plan-accepted-what-the-catalog-refuses.md) |
| A trigger's `current_schema()` is `pg_catalog` | [Fixed](../bugs/dry-run-had-the-wrong-current-schema.md) |
| A trigger's `pg_typeof(NEW)` is the copy's name | [Fixed](../bugs/partition-trigger-state-was-ignored.md) by a refusal |
| A dry run's copy needs the right to create in an index's tablespace | [Fixed](../bugs/copy-needed-a-privilege-on-a-tablespace.md) |
| `session_replication_role = replica` skips the copy's triggers | [Fixed](../bugs/replica-role-skipped-adopted-triggers.md) |
| Before version 18, a partitioned table's violated foreign key cannot return | [Fixed](../bugs/violated-foreign-key-returned-wrongly.md) |
| Two long table names give one name for their default partitions | [Fixed](../bugs/default-partitions-shared-a-name.md) |
| A detachment moves a sequence off its steps | [Fixed](../bugs/detachment-moved-a-sequence-off-its-steps.md) |
| A restore drops the constant default of an enum or `jsonb` | [Fixed](../bugs/equal-values-differed-as-text.md), for attachments from cluster version 7 on |
| A sequence within a text default, as in `'INV-' \|\| nextval(...)`, is neither drawn from nor moved | No bug: its value cannot be derived from the column's, and [the manual](../../docs/operations/postgresql-schemas.md#defaults-and-sequences) says so. |
| Sessions inherit `array_nulls = off` | [Fixed](../bugs/null-element-became-text.md) |
| An attachment does not await a cascading standby | [Fixed](../bugs/attachment-ignored-a-cascading-standby.md) for the hosts of the URL. Open for others. |
| A dry run misses an error that is caught at planning | [Fixed](../bugs/error-caught-at-planning-was-not-observed.md) |
| The literal default of an `interval(0)` counts as computed | [Fixed](../bugs/default-with-a-type-modifier-was-not-recorded.md) |
| A comment with "exception when" counts as a handler | [Fixed](../bugs/comment-counted-as-a-handler.md) |
| A `text` column with a nondeterministic collation is compared by its bytes | No bug: it is a `string`, and those [compare by code point](../../docs/guide/expressions.md). A unique index with that collation is refused. By a run, a check uses the collation, and a change of case is flushed: `OutsideDefinitionTest.textWithANondeterministicCollationIsAString`. |
| A foreign key that PostgreSQL lists as validated has orphans from a load without triggers | [Fixed](../bugs/validated-foreign-key-had-orphans.md) |
| A trigger skips a write because `to_regclass` finds no table in a dry run's search path | No bug: the role's own `INSERT` skips it too, and the write aborts if the role's path finds the table. A refusal would also hit a shared trigger in a schema that omits the table on purpose. By a run: `UserCodeTest.writeThatDependsOnToRegclassFollowsTheRolesSearchPath`. |
| An insert that omits an identity column is ABORTED beside a trigger, and INVALID for a `serial` | No bug: by a run both are refused, and the error names the column. The manual says that both must be given. A trigger may set a column without a default, so only its dry run can tell. |
| Dry runs with a trigger are slow among 25,000 relations | No bug, but a cost that the manual now names: the evidence of used tables reads the counts of every relation twice. In one run of 41 writes on four shared cores, the median rose from 14 to 67 ms, against a timeout of 2 s. |
| A dry run plans at most 100 defaults | [Fixed](../bugs/planning-of-a-default-refused-valid-inserts.md) |
| A partitioned table's unique constraint returns without its `fillfactor` | [Fixed](../bugs/partitioned-index-returned-without-its-properties.md) |
| A partition's `CLUSTER ON` and the comments on its index do not return | [Fixed](../bugs/partitioned-index-returned-without-its-properties.md) |
| Writes with a dry run get RETRY after `REVOKE CREATE ON TABLESPACE` | No bug: the attachment requires that privilege, and the manual now lists it. By a run, the error names the tablespace, and the first write after a `GRANT` commits. Release 0.6.0 needed it too, except for a unique index, which it moved to the default tablespace for good. |
| The acceptance of one table with a constraint waits for an unrelated one | [Fixed](../bugs/bulk-acceptance-awaited-a-later-table.md) |
| An orphan is not reported after two acceptances in turn | Refuted by a run: `ReattachedConstraintTest.linkedTablesThatAreBothStoppedAreAcceptedInTurn` |
| An add that creates its row parses the text of a default | [Open](../bugs/add-parsed-the-text-of-a-default.md) |
| `varchar(3) DEFAULT 'ab   '` is refused | [Fixed](../bugs/default-with-excess-spaces-was-refused.md) |
| `DROP NOT NULL` is ignored, also by `table attach` | No bug: Twofold's schema may be stricter than the table, as after a dropped `CHECK`, and the manual now says so. A null is refused, by a run also as a default: `ChangedDefaultTest.nullDefaultAbortsAfterNotNullIsDroppedInPostgres`. |
| A restored literal default of `timestamptz(0)` is not rounded | No bug: the copy is a plain `timestamp`, which rounds no value. `restore`, `export` and `import` now name that loss. |
| An acceptance or an `add-index` ignores a failure to read an enum's labels | [Fixed](../bugs/new-index-had-outdated-enum-labels.md) |
| After `ALTER TYPE ... RENAME TO`, `table attach` says that the column is missing | [Fixed](../bugs/renamed-type-was-reported-as-a-missing-column.md) |
| One default whose text cannot be parsed ends the planning of all defaults of its row | [Fixed](../bugs/planning-of-a-default-refused-valid-inserts.md): no text is parsed any more |
| In a restored table, an array that is not written as PostgreSQL prints it follows all others in an index | Open, like [such a range](../bugs/lookup-ordered-a-later-array-as-text.md), and in the same row of the README |
| A user's type that has a built-in type's name in another schema gets that type's sort key | Not examined |
| `set-bounds` checks a default that PostgreSQL has changed | Open, and [listed](../../docs/reference/known-issues.md#postgresql-and-mongodb). It was seen once. |
| `table attach` can reply before a changed default is marked, if the poll has just changed the table | Not shown by 92 attachments under load |
| An `ALTER TABLE` waited about 70 s beside an open snapshot | Not examined |
| A dry run's copy of a `nextval` default could block the drop of its sequence | Not examined |
| An export of 0.6.0 meets a table whose literal default the finalization has recorded | Not examined |
| Two backups failed beside index changes and `SET DEFAULT`, one on a catalog version and one on a lock timeout | Not examined: it was seen in one run |
| `add-index` waits for a table that a new enum label has stopped | Not examined. In another run it ended after `table attach`. |
| The report of a missing `TEMPORARY` can hide a stopped table in `status` | Not examined |
