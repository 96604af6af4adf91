# The flat document participant

An append made about thirty objects on its document leader: the command, its edit, three drafts and outlines, two heads, the intent in three forms, tokens, lists and
countdowns. Figures are from `bin/experiment CheckinCost` on four cores of a busy machine. Bytes repeat there; a whole run took 76 to 130 us for each check-in with like code.

## Edits stay encoded

An edit has the same bytes in a command, in an intent and in a body record, so a `Patch` is now a range of an array and an `EditCursor` reads it in place. An edit
becomes an object only when a body must be parsed. The lock table's hold is the attempt's only record of a document, and is the callback of its get and of both CASes.

| Step | Bytes for each check-in in `document.*` on the loops |
|---|--:|
| before | 2,366 |
| encoded edits, reused heads, one hold | 1,032 |
| a document's only edit is stored behind its intent's header, so the draft, the attachment and the commit share one array | 901 |

What remains outlives a message: the branch (230 B, mostly the fields of `Branch`), the intent (115), the hold, draft and patch (150), the key (50), the store's entry for the
attachment (80) and the durability batch (50). The 5% of transactions that read a trip add about 150. The aim of 600 B is missed.

The packages' own CPU time did not fall: it was 2.6% of a run's total before, and 3.8% and 3.4% after the two steps, of a total that other changes had lowered meanwhile. It is the first read of each
record after a round trip. The earlier code preloaded those records, and these runs did not. The largest single item is the lookup of the attachment, about 0.6 us in two cache misses.

With preloading, a last run gave 3.7% (4.6 of 123 us) and 948 B.

Reused views are replaced after 64 KiB, which bounds what they keep alive and keeps them in the young generation. That was not measured by itself.

An intent that the participant did not write itself is now read again at its commit, instead of being kept decoded. That costs one linearizable get after a failover,
and leaves one rule: a vote token that equals the branch's own is applied from memory, and any other from the store.

## Preloading

The hooks of [the row participant](flat-row.md#preloading) also load heads, and the intent and attachment that a commit will use. One run switched variants every 17 ms
and timed each message that a document participant handled. Each figure is 600,000 messages:

| Variant | ns for each message |
|---|---|
| no preloading | 4,311; 3,829; 3,932; 3,645; 3,839 |
| heads only | 4,191; 3,754; 3,917; 3,709; 3,894 |
| commits only | 4,103; 3,934; 3,923; 3,832; 3,783 |
| **both** | 4,090; 3,775; 3,707; 3,750; 3,625 |

That is 3%, in four windows of five, and it was kept. Many appends in this experiment create their trip, and preloading does not cover the lookups that prove a head absent.

## Logging the reading once, and the head's write

To bound the gains, one run switched every 40 or 60 ms between variants. One logged intents without their bytes, which is wrong after a failover. Another wrote each head twice.

| Variant | Document loops, us for each check-in, two runs |
|---|---|
| unchanged | 17.5; 19.3 |
| intents are not logged | 16.5; 19.2 |
| a second head is written | 18.1; 20.2 |

Windows of one variant differ by 1 us and more, and checkpoints are not separated by variant. So each is worth at most about 1 us on the loops. Neither was built:

- **A commit that moves the intent's value into the body** makes each follower find the intent when it applies the commit, on the disk if a checkpoint came between.
- **A prepare that appends to the body, with a commit that only marks it** needs a third mutation, since scans and backups read bodies without heads. That trades one of these costs for the other.
- **No head for a repeated append** derives the size and version from the body record. After a failover the first append to each trip would then read the whole trip, and even short ones took 40 to 70 us on the reader threads.
- **A shorter head** saves nothing that compression does not: its path is the only large part.

## One busy document

One CAS that resolves an intent and writes the next was considered again, and not built. The lock is released when the commit is visible, so the next intent is already in the same
Raft entry as that commit; see [documents](documents.md#one-cas-that-resolves-an-intent-and-writes-the-next). The two rounds that remain are the prepare and the decision.
