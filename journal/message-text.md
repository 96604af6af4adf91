# No branch on a message's text

The gateway recognized a reserved id by a substring of an error, and another error quotes the id. An id with that substring therefore passed an import's lock. A search found these relatives:

| Code | Compared | Now |
|---|---|---|
| `CallRunner`, `Forwarder`, `RoutedCall` | Whole replies, with their messages | `CoordinatorReply.Redelivery` |
| `DatabaseReachability`, `DatabaseReports`, `ExternalDocumentStore` | A database's `problem` | `DatabaseState.Delay` |
| `RequestBinder` | The error for the feed's size limit | Its code, and whether the feed is enabled |
| `ViewReader` | The cause of a cancelled read | The read's deadline |
| `LocalMembership` | "the removed node" | `ALREADY_EXISTS` |
| `StandardOutput` | "Broken pipe", which the C library translates | The descriptor's file type |

A new error code was the obvious fix, but clients of 0.4.0 cannot decode one. So both enums stay inside the cluster.

Three comparisons remain, and none reads a client's text. MongoDB has one code for a missing privilege and for a connection without a user, and only the second needs a new client.
`ClusterStatus.REMOVED_NODE_WARNING` is a constant of the protocol, which released clients compare. `verify` and the simulator check the text of the faults that they injected.

## UNKNOWN for a request without an id

A forwarded copy of a read could time out behind its original, and got the UNKNOWN of a deferred write. Several other paths answer UNKNOWN without looking at the request, so the rule is applied once,
in `CallResponder`: a request with no id and no handle gets RETRY. The history checker reports any exception. The first scan of `set-bounds` also failed as UNKNOWN, although nothing had changed.

`CallRunner` had 478 lines. It keeps admission and binding; `CatalogRefresher`, `IdChecker` and `ReplyDecoder` have the rest. It no longer respells a request of 0.2.0 with an extended year, so
`ExtendedYearResendTest` now expects ID_CONFLICT with the outcome in place of a duplicate.
