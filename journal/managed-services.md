# Settings and privileges of ordinary database servers

Each fault was first reproduced on 0.4.0 with real processes.

| Fault | Fix | Not chosen |
|---|---|---|
| `intarray` made an operator ambiguous. | Sessions have `search_path = pg_catalog`. | Qualifying that operator. Any function on the path with a closer signature, such as `unnest(int8[])`, could still replace ours. |
| Snapshots took all of a role's connections. | The pool keeps two from views, calls share them at the limit, and a snapshot that gets none is refused whole. | A fixed pool size, which would have to know the server's limit and the other nodes |
| `idle_session_timeout` ended pooled sessions. | Sessions turn it off, and one that was idle for a second is checked before use, for poolers and firewalls. | Repeating a failed call, which may have had its effect |
| `pg_terminate_backend` was revoked. | It is skipped. The session's idle timeout frees the same locks. | Requiring the privilege |
| A column change made adds and snapshots wait for an earlier add. | Only an attachment can replace rows, so only its version counts. | |
| The guard function was dropped, or rejected flushes. | An attachment finds it by name. A table with another function keeps its rows unflushed, so the fences advance. | |
| DNS failed for `mongodb+srv` at a start. | The URL is checked without DNS, and the client is created at its first use. | |
| `notablescan` | Every query names `_id` or hints its index. | |
| Another validator on one collection stopped all, but only after an unrelated drop. | The change stream includes `collMod`, and only that collection refuses transactions. | |
