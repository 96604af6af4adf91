# Errors of gRPC calls were cut without saying so

Found by reading.

**How it showed.** `table attach` listed only the first 500 characters of its obstacles.

**Cause.** `GrpcErrors` cut every message to what fits gRPC's 8 KiB of trailers twice, with the widest characters.

**Fix.** The error that clients read holds 4,000 bytes, and the status description 500. A message that is cut there or in `TransactionError` ends with `... (truncated)`.

**Test.** `GrpcErrorsTest`.

**Cost.** None.
