# Buffers in bytes, and clients that hold them

## Problem

Every limit counted requests, or the bytes of one request. Sixteen transactions that each read 1,000 documents of 1 MiB stayed under the limit
of 32 MiB on each of 32 shards, so the document nodes loaded 16 GB and died. Unread replies had a limit for each stream and none for the node.
Eight stalled uploads without a token filled the HTTP buffer.

## Results

| Option | Verdict |
|---|---|
| Divide 32 MiB among a step's shards | Refuses legal requests whose data is on one shard. |
| Refuse when the node's memory is full | The oversize read gets RETRY for ever, and its retries keep the memory full. |
| Run with a small allowance, and again with a large one | A step of an interactive transaction cannot run twice. |
| Withhold large results, and measure what does not fit (chosen) | The coordinator sums sizes before any data moves, so TOO_LARGE is final under any load. |

Withheld results travel with the confirmation, a round that most large reads need anyway. A whole document is measured from its head record. On nine
local nodes the sixteen reads all got TOO_LARGE within 1.8 s. Of 170 clients that did not read a 15 MiB reply, 154 got 503, and other reads went on.

Coordinators reserve results before they commit, in the budget that unsent replies also use. A slow reader therefore gets later transactions refused, and
does not cost a committed one its results. A thread reserves 16 KiB ahead, so a small request seldom touches the shared counter.

## Slow clients

A fixed timeout would cut off a slow link that harms nobody. A client is disconnected only if the budget has refused someone since it took its bytes. The first
version counted from the moment when the reply was encoded, and missed a refusal during the encoding. Ending a gRPC call frees nothing, since its
trailers queue behind the unsent data, so the server closes the socket.

## Readers that stop writers

A shorter lease for `read` tokens does not help, since the reader begins again. Instead a writer that has waited 100 ms revokes the reader's locks. Locks may be
lost silently anyway (R12), so that needed no new rule.
