# Resent and delayed requests

## Problem

Transactions had ids from the start, but three other things could arrive late and do harm. Each was reproduced:

- A drop waited in a paused node while the client dropped the table elsewhere, created it again and wrote. The node resumed and dropped the new table.
- An interactive transaction wrote to a table, which was dropped and created again, and then committed only its later writes.
- An export had no outcomes, so an id that was resent after an import applied again.

## Administrative changes

| Option | Verdict |
|---|---|
| A drop names the table's id | Fixes drops only. A late creation, drain or change of bounds has no such id. |
| A request id, remembered in the metadata | Misses the copy that its sender gave up on. It is the first with its id, so it applies. |
| The expected metadata version | Safe, but every replica move and unrelated table makes a conflict, and a resend cannot tell that it succeeded. |
| Both, against a log of the last 256 changes and their subjects | Chosen. One mechanism serves schemas, nodes and later kinds of change. |

A plain `curl -X DELETE` has no token, and must be safe too. The node then uses the version that it knew when the request arrived.
That alone is wrong after a pause, because the node may learn the new metadata before it reads the request from its socket. So a node that finds a gap of 100 ms
between two of its timers keeps the older version for 3 s, or until the metadata shard shows that nothing has changed. With real processes, a `DELETE` sent to a
stopped node now gets `STALE_CHANGE` after `SIGCONT`, and the new table keeps its row. A delay outside the node, as in a proxy, still needs a token.

That rule had two faults. A drop, a creation and a write fit into a pause of 45 ms, which no timer shows. So a node also keeps the older version when the
metadata that it adopts has two new changes to one subject. And on a loaded machine a new cluster refused `create table` followed by `add column` for 2 s, because
class loading looked like a pause. So a node's own untokened changes advance the version for their subject.

Both repairs were beside the point: a drop that a proxy delayed still destroyed the recreated table, because no node can see such a delay. So 0.3.0 deletes the pause
detection, and refuses every change that removes or replaces something unless it has a token. Creations need none, since a late one destroys nothing.

A vouch bypasses the metadata, so its token carries a digest of the nodes' starts instead.

## Attempts

Refusing every open transaction at each schema change is simplest, but then creating a table disturbs unrelated work. So a step lists its table ids, and the
coordinator compares them with the catalog only when the fence has moved. A one-shot transaction carries no ids: below the fence it is bound again, which
its client does not see. The check is at the decision, because a prepared one-shot write to the dropped table otherwise commits after the new one exists.

## Outcomes in an export

A fingerprint covers table ids, which differ in the new cluster.

| Option | Verdict |
|---|---|
| Import outcomes that match any request | A different request under the id would hear COMMITTED. |
| Keep the table ids | Works only if the target has no tables yet. |
| Keep the source's catalog, and bind again under it on ID_CONFLICT | Chosen. It costs nothing until a conflict, and survives a chain of exports. |

The ids of import batches must not be exported. They derive from the file's contents, so the next import of an unchanged table would be skipped as done.

### An outcome names its catalog

Binding again on ID_CONFLICT was wrong in three ways. A request was first compared under the cluster's own catalog, and then under every imported one, whoever
had decided its id. So a reused id matched on another table with the same table id, even if the id was never imported. And where the first comparison matched, the results
were decoded with this cluster's value indexes, which lack the source's dropped columns: the gateway fetched a newer catalog for ever, or misnamed a value.

| Option | Verdict |
|---|---|
| Fingerprint names in place of ids | Stored fingerprints cannot be recomputed, and a rename would make a resend a conflict. |
| Mix the source into the imported fingerprint | The description of a `begin` depends on no catalog, and its fingerprint looks like any other. |
| Store a hash of the source's catalog in the outcome, and return the outcome to the gateway | Chosen. The gateway binds under that catalog alone and compares locally. Other outcomes gain no byte. |

An outcome that 0.2.0 imported is recognizable, since it has a fingerprint and no attempt, but its source is not recorded. It matches only if every imported catalog
that defines the request's table ids differently matches too.

### An import that stops

Outcomes before the data report commits whose data may never arrive. Outcomes after the data let a redelivered event apply twice. So commits are stored twice:
as pending before the data, and as final after it. One flag for each import would save the second pass, but backups, restores and exports would each have to carry it,
whereas they already copy an outcome's bytes.
