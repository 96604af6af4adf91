# Silent addresses used up the timeout of a connect

`core9-2`, found by a tester of the core.

**Symptom.** With three of seven nodes paused, the Java client and `twofold status` failed after 10 s, although the cluster served. With a timeout of 2 s, one paused node sufficed.

**Cause.** A unary call asked one address at a time, for 2 s and then twice as long for each further one.

**Fix.** A try that has no connection after 1.5 s, or a quarter of the timeout, connects to all addresses that its call has not tried, and is repeated on the first that finishes its handshake. Those connections carry no call, so nothing is sent twice at once.

**What failed.** The first fix waited 500 ms and probed every address. A near node that was cut off then displaced each try to a distant majority (`tools9-2`, found by a tester of the fixes).

**Tests.** `ClientFailoverTest.connectsAlthoughTheFirstAddressesAreSilent` and `UnaryCallerTest.nearNodeThatHasRefusedACallDisplacesNoTryToADistantOne`.

**Cost.** One short connection to each node for such a try. A node that falls silent on an open connection still takes one try's timeout.
