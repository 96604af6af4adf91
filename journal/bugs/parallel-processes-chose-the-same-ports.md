# Parallel processes chose the same ports

Found by a developer.

**Symptom.** Two test processes could start MongoDB on the same port.

**Cause.** `Ports.findRandomFreeRange` drew one of 36 ranges, which stayed free until its server had started. Its test also bound each port briefly, which can fail another process's starting server.

**Fix.** A process reserves a range with a UDP socket on its first port before it tests the TCP ports. It keeps its latest four reservations, so that a long test run does not exhaust the ranges.
If every free range is reserved, it takes one as before.

**Test.** `PortsTest.rangeIsReservedBeforeAnyServerUsesIt`.
