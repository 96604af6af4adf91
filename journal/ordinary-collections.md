# Attaching ordinary MongoDB collections

Release 0.5.0 refused every `_id` but a string, and every index that can reject a document, since a committed write must flush (R9). That excludes most existing collections.

## Keys

Keys stay strings, and a collection's key type only restricts their spelling and selects the BSON type. An encoding that sorts integers by value was rejected without a trial:
backups, exports, cursors, range locks and index entries all assume that a key is its text. The price is that an integer collection is listed in the order of that text.
MongoDB has no index in that order, but it agrees with the numeric one among integers of one sign and length, so `IdScanner` merges one range for each length.

The type is in the catalog, not only in MongoDB, because the binder must refuse `07` beside `7`, and a restore must recreate the ids. The feed omits it, since clients of 0.5.0 fail on an unknown change.

## Indexes that reject documents

| Option | Verdict |
|---|---|
| Check everything natively | Not tried. It needs S2's rules for polygons and MongoDB's list of languages, and any difference stops a collection for good. |
| A dry run in an empty copy with the same indexes, as first designed | Not tried. The copy must follow each `createIndex`, and be dropped with its collection. |
| A dry run in the collection itself, under a new `_id` | Built. It cannot evaluate a partial filter on `_id`, which is refused. |

A compound or hashed index rejects only arrays, so the usual document passes natively. A dry run's command ends with an invalid update, at which the server aborts the transaction.
Otherwise a crash of the node would leave it open for a minute, and block `collMod`.

The bound for write groups, "the final body plus all removed values", holds for sizes but not here: a GeoJSON object that is built member by member is invalid until its last edit. Such groups run their members alone.

## Unique indexes

The design let documents without a value commit, since Twofold's indexes ignore them. But MongoDB counts a missing value as null, so two of them would make the detachment fail. They are rejected instead.
The shard leader that sets the validator also suspends the index. Doing so in the command would leave it non-unique, and open to other writers, if the attachment were then abandoned.

`MongoAttachmentTest` sends each random write to the cluster and to an unmanaged collection with the same eight indexes, and compares outcomes, documents and index definitions.
