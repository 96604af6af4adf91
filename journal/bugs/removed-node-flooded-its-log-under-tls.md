# A removed node flooded its log under TLS

Entry: a lead without a script. Found by a tester of ordinary use.

**Symptom.** A removed node that was started again logged "Lost the connection ... SSLEngine closed already" 496 times in 25 s, and never that it was removed.

**Cause.** A member answers a revoked certificate's handshake, so that the node learns of its removal, and then closes the connection. The node's next write failed, and each failure was logged.

**Fix.** A write after an orderly close is not logged. The node logs its removal once.

**Test.** `ClusterRemovalTest.removalThroughTheRemovedNodeReturnsUnderTls`.

**Cost.** None. Until it is stopped, such a node still dials each member about ten times a second.
