# The history id

A restore can lose an abort that a client has seen. If the client then commits its derived id on the restored cluster, a redelivery commits the first id too.
So clients pin the founding id, which each restore draws anew, with the same headers as the cluster id.

| Question | Choice |
|---|---|
| `restore --dir` draws a new `cluster_id`, which a client took for a foreign cluster and retried for ever. | A backup records its history's id, and the restored cluster answers `HISTORY_CHANGED` to that one. Any other foreign cluster stays RETRY: an application that reconnected would write to it. |
| A stream's headers precede all its outcomes. | A node opens no stream before it has a history id. |
| Should the client move to the new history by itself? | No. It cannot know which of its caller's ids are derived. |

The first client failed its calls as soon as one node answered `HISTORY_CHANGED`. A test with a restored node on one of two addresses showed that this
refusal could arrive before the stream to the client's own cluster was ready. The refusal now counts only after a second without any such stream.
