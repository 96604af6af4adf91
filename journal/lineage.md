# Lineage, founding and cluster-wide settings

## Problem

Six operator mistakes changed answers in 0.1.0 with default settings: another cluster's directory, a restore from mixed backups, a file with
more shards, unmounted volumes, wiped founders, and `35m` for `35d`. The cause was common. The only identity was `cluster_id` in each node's file,
no directory recorded it, and "everyone that I can see is empty" meant "the cluster is new".

## How a cluster is founded

| Option | Why not |
|---|---|
| A founding id in `cluster.yaml` | Wiped founders with their original file found a rival under the same id. No file content can tell a first start from a later one. |
| `node --found` | A flag stays in the unit file, and fires on the day that the volumes are not mounted. |
| Format every directory first | Safe, but replacing a disk would need an operator, and the id must be carried to each machine. |
| Survivors keep dialing removed founders | Fails under a partition, and dials retired addresses for ever. |
| A call to a running node | Needs a token, and is one more request that can be delayed and replayed. |

Chosen: a request file in the first node's data directory, used once. Whatever loses the data loses the request too. The founding id is drawn
at that moment, so two restores of one backup differ. `init` leaves a request so that its two-command start still works in place; that one
expires in an hour, because deployment tools copy the directory again.

## How the others learn the lineage

From the handshake alone: a refused peer still gets the answer. A join protocol would have needed messages that bypass the check.
An empty directory wants two peers that agree, or an answer from every founder, since one peer may run on a foreign directory.

The first design missed a case. Drained founders, all wiped, hear from the cluster once, take its lineage and lose contact. Each then sees only
empty copies of the metadata, and they found a rival with the *right* id. So the lineage carries the cluster version, and a directory that has
heard of a recorded founding never takes the metadata shard for new.

A healthy node of a new cluster was sometimes reported as `refused: founding id is none there`. The code allowed that in two ways. A node that
had yet to take the founding id counted as refused; now only one that cannot take it does. And two nodes dial each other, so a handshake from
before the founding could arrive after a later one, and stayed on record for as long as the later connection lived. A refused handshake is now
ignored while an admitted connection to its sender is open.

## Recording a shard's creation

Letting each founder claim its first replicas once needs no gate, but a crash between the claim and the first sync loses a new shard. Instead
the first leader records the shard before it serves. By then a majority is durably not empty.

## Retention

Seeding it from the first leader's file would let one typo decide, and demanding equal files would stop an upgrade for it. The cluster takes the
value of a majority of the members, and expires nothing until it has one.

## What the simulator found

An empty node with too many coordinator shards in its file was refused by every peer, yet answered a valid handle with INVALID, because it checked
the handle against its own shard count (seed 150 of the first 200). It now answers UNKNOWN until it has heard from its cluster.

## Directories of 0.1.0

They hold no cluster id. One is checked by its shard counts and its peers' addresses, and is refused once the upgrade is complete. That left
a directory from an earlier cluster with the same addresses and shard counts, during the upgrade.

| Option | Verdict |
|---|---|
| Compare the catalogs in the handshake | An earlier cluster of the same application has the same catalog. |
| Refuse to start if the host's witness names another run of 0.1.0 | It also refuses a whole cluster that was put back from a cold copy, which is valid data. |
| Record that fact in the lineage | Chosen. Such directories match only each other, like those of one restore. |

After a reboot there is no witness, so 0.2.0 accepted such a directory, and its higher terms overwrote the cluster.

| Option | Verdict |
|---|---|
| Ask the operator to vouch for each directory without a witness | The operator who mounted the wrong volume vouches for it. |
| Elect the median log of three | Loses a commit if the foreign log is the shortest and the third replica is behind. |
| Compare the last entry of each log | A replica that stopped a second earlier ends elsewhere. |
| Compare checksums of commands at indexes that both sides derive alone | Chosen. They travel in the handshake, so no protocol message precedes the verdict. |

A directory matches nobody until peers with its history make a majority of each of its shards. Equal index and term with different contents
refutes at once. Otherwise the equal shards must outnumber the different ones, since an uncommitted tail differs in one cluster too, and the
same setup script writes equal entries in two. The cost is a false refusal of a replica that is far behind, which is then emptied.

That rule let the majority win. Two foreign replicas confirmed each other, and the warning advised emptying the third, the only true copy. Three
foreign row nodes of nine confirmed each other's catalog and joined. So each node now evaluates the rule for *every* member, and requires a chain of
agreeing histories that links them all. A chain, because a node that missed a schema change agrees only with the other replicas of its shards.
One misfit stops the whole upgrade before any directory takes a lineage, and the warning names both sides. The cost is that an absent member
delays all shards and not just its own, until it starts, if need be empty.

That leaves a foreign directory with an equal catalog that shares no shard with a true one: the only replica, or all of them.

| Evidence | Why it cannot decide |
|---|---|
| Ids of the log, of a run or of a checkpoint | Each node draws its own, and no peer stores them. |
| Attempt ids in the coordinator's and the participant's logs | They are (shard, term, sequence), with nothing random, so two clusters issue the same ones. Logs are also truncated independently, so an idle shard has none. |
| Terms | Those of different shards are unrelated. A participant's attempt above the coordinator's term would refute, but only some foreign directories have one. |
| File times | A copy changes them, and a node that failed earlier has older ones. |

Take two clusters that ran one setup script and as many transactions, with other values. Swap their row shards: the result is what a cluster would
hold whose clients had sent those rows, except for the hash of each request, which the coordinator keeps and nobody can recompute from a checkpoint.
So the evidence has to be made while it exists. The running node shows which directory is its own, and the procedure now has the operator write one
`upgrade-id` into each of those. It becomes part of the lineage, so a directory without it is refused. Requiring the file was rejected: a cluster
that has already crashed, or a cold copy, would get it on whatever is mounted, which proves nothing.
