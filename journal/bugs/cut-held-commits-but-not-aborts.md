# A cut held commits but not aborts

The coordinator shards begin their holds at different moments. In between, an id could abort on a shard that already had its view, and the
client's derived id could commit on a shard that did not. The backup then had the commit alone, and a redelivery committed the first id too.

| Option | Verdict |
|---|---|
| Delay `Transaction.abort` and `Coordinator.resolve`, like a commit | A rejected attempt would keep its locks, and needs a new state in which a resend, a resolve or a lease may end it. |
| Begin all holds in one step, and open the coordinators' views in the next | Applies each event once, but a cut could still have a derived id's abort without the first one's. |
| Log at once, and delay the report (chosen) | An outcome that no client knows may lie on either side of the cut. One method, `DecisionLog.whenReportable`, covers every path. |

The paths are a rejection, a rollback, an oversized transaction, a resolve with and without a running attempt, an imported outcome, and every repetition:
a resend, an outcome query, ID_CONFLICT and a late step. EXPIRED waits too, since a client may answer it with a new id. A successor of the leader
could report earlier, but then the cut fails, because its RELEASE cannot confirm the leadership.

`AbortInCutTest` has seven of these ways. Half of the transfers of `BackupSimulationTest` now abort their first id, and one shard's OPEN is delayed at random.
