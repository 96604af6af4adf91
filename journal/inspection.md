# Inspection

## Problem

An operator needs to see who holds a key and why, without slowing the commit path and without a way to break atomicity.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Where does the data come from? | Each shard's leader answers on request from its lock table and attempts. | A stream of events to a collector, which costs on every transaction even when nobody looks. |
| How does a lock get its transaction id? | Two rounds: the participants name attempts, and the coordinators are asked about those. | Sending the id with every prepare, which adds up to 128 bytes to each message. |
| How are hot keys found? | Misra-Gries summaries of 256 keys, fed by every wait and by one attempt in 61. | Waits alone, which never show a busy escrow row. Exact counts, which need memory for each key. |
| How does an operator free a lock? | Resolve or rollback through the coordinator, which logs the outcome (R2, R16). | A command to the participant, which could abort one half of a commit. |
| How is latency measured? | A histogram of one request in 16. | A shared histogram update for each request. |

The commit path gained one decrement and one stored time for each attempt on a participant, and one stored time for each commit. Their cost was not measured.

## What trying it showed

- Hot keys were first ordered by waits. Under check-ins, documents with 30 waits then pushed the depot rows off the list. A wait now weighs as 100 locks.
- In the browser, one key of 500 characters filled a whole list. Long words are now shortened in the middle.
- The second round comes after the first, so an attempt that ends in between has no id or state in the output.

## One encoding

Inspections and catalogs were each encoded twice, by hand between nodes and as protobuf for clients, so every new field was written four times.
Protobuf must stay for clients, so nodes now use it too, and about 170 lines went. The price is that `transaction` and `topology` depend on `api`,
and that a catalog is larger. The reader of catalog format 1 stays, for the data of 0.1.0.

## The dashboard at low traffic

One request in 16 was timed, and the page used the last 2 s, so its 99th percentile rested on 0 to 4 samples. A node now times every request up to
1,000 a second, and the page widens its period, up to 30 s, until it has 1,000 samples. It prints that count.

Ids were shortened and their control characters replaced by escapes, so a copied id could be another id. Now the style sheet draws the escape
and the character stays in the text. A box of zero size did not work: Chromium leaves its text out of the clipboard, which the browser test found.
