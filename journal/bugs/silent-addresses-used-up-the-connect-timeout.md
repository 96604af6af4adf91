# Silent addresses used up the timeout of a connect

`core9-2`, found by a tester of the core.

**Symptom.** With three of seven nodes paused, the Java client and `twofold status` failed after 10 s, although the cluster served. With a timeout of 2 s, one paused node sufficed.

**Cause.** A unary call asked one address at a time, for 2 s and then twice as long for each further one.

**Fix.** A try that has no connection after 500 ms, or a quarter of the timeout, connects to all other addresses, and is repeated on the first that finishes its handshake. Those connections carry no call, so nothing is sent twice at once.

**Test.** `ClientFailoverTest.connectsAlthoughTheFirstAddressesAreSilent`.

**Cost.** One short connection to each node for such a try. A node that falls silent on an open connection still takes one try's timeout.
