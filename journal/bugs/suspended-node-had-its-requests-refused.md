# After a suspension, a node's forwarded transactions were refused for minutes

Entry: `commit6-1`. Found by a tester of the commit path.

**Symptom.** A coordinator node was suspended for 20 s, and its monotonic clock with it. For the next 460 s every transaction that it forwarded got OVERLOADED, "the timeout passed in the queue".

**Cause.** `TransitDelays` took the rise in the difference of two clocks for time in transit, and forgot only 1 ms of it in 32.

**Fix.** A smallest difference that no request has confirmed for 5 s gives way to the smallest one of those 5 s. The interval starts with the first late request, so the backlog of a paused receiver is still recognized as late. The same class serves the requests from a coordinator to its participants.

**Tests.** `TransitDelaysTest.senderWhoseClockWasSuspendedIsServedAgainWithinSeconds`, and `requestsThatWaitedForAPausedReceiverStayLate` for what must not change.

**Rejected.** The sender can prove a wrong delay, since the refusal reaches it before its own timeout. Telling the receiver would need a new field in two messages, and would not help senders of 0.6.0.

**Cost.** The node's requests are still refused for 5 s. A queue that stands for over 5 s counts as a step of the clock, so its requests run late instead of being refused.
