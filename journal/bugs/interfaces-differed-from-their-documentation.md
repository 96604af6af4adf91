# Five cases in which an interface differed from its documentation

`clients-10`, found by a tester of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `runInTransaction` ran a body again that had called `close` | The abandon's RETRY looked like a deadlock's | The runner stops if the body's `close` ended the transaction | `TransactionRunnerTest` |
| It threw for an INVALID step, instead of returning that reply | It recognized only exceptions that end a transaction | It recognizes the step's error too | `TransactionRunnerTest` |
| A tiny negative number was stored as the decimal 0.00 | It underflowed to the float64 -0.0, which counts as an exact zero | Only a literal zero gives -0.0 | `RawHttpTest` |
| A document of 101 levels failed its whole batch | The body's parser enforced the limit of documents | The operation's validation does. The parser's limit is 10,000. | `RawHttpTest` |
| gRPC accepted a field of another kind of request or operation | All kinds share one reader | `KnownFields` checks the fields against the message's descriptor | `RawGrpcTest` |

The feed's reader stays lenient, because stored entries are copies of requests that earlier releases accepted.

**Cost.** A negative JSON number that underflows is stored in a float64 column as 0.0, not -0.0.
