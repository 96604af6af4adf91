# Bytes that are no protobuf message logged a stack trace

**Found by** a stress tester.

**Symptom.** `ChangeSchema` and the other administrative calls answered such bytes with the gRPC status UNKNOWN, and logged a stack trace for each.

**Cause.** The generated marshaller's exception reached gRPC's handler.

**Fix.** `MessageSizeLimit` answers INVALID_ARGUMENT with `MALFORMED`.

**Test.** `SmallHeapTest.bytesThatAreNoMessageAreAnInvalidArgument`.
