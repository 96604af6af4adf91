# The backup of a silent cluster took half an hour to fail

The remainder of `tools-6`, found by a tester of the operator's commands who read its fix.

**Cause.** A page got five tries with timeouts that double from 30 s, and the closing of the views five more. Nothing told a slow link from a node that sends nothing.

**Fix.** `SilenceDetector` counts the bytes of responses as they arrive, and asks a quiet node for its status. It cancels a try once the node has sent nothing for twice the client's timeout,
and the third such try fails the call. An upload shows no progress, so it first gets the time that it takes at 4 KiB/s.

**Tests.** `SilenceDetectorTest`. Without the fix, the call to a silent node was still waiting after 60 s.

**Cost.** A request for the status every 5 s while a call waits without receiving anything.
