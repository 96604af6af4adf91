# HTTP headers exhausted the heap

Entry: `limits3-3`. Found by a tester of the limits.

**Symptom.** 6,000 connections, each with 1,500 short header lines and no end of the headers, ended a node with 384 MiB.

**Cause.** Only bodies were charged. Decoded headers, trailers, the decoder's line buffer and pipelined requests were not.

**Fix.** `HeaderMemory` charges all of these while they are decoded, above 8 KiB for each connection. A request that does not fit gets `OVERLOADED`,
and its connection closes. If the undecoded input does not fit, the connection closes without a reply.

**Test.** `HeaderMemoryTest`.

**Cost.** The line buffer never shrinks, so a connection that has sent over 4 KiB of headers at once keeps a reservation.
It is closed after 3 s without a running request if others were refused meanwhile.
