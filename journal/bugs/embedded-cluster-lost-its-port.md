# An embedded cluster lost its port before it listened

Found by a CI run, in which `RawGrpcTest` failed with "Address already in use".

**Cause.** `EmbeddedTwofold` finds ephemeral ports by binding them briefly. Any other socket can take one before the node listens.

**Fix.** After a failed bind it starts again with other ports, at most five times in all.

**Test.** `PortConflictTest`.

**Cost.** None.
