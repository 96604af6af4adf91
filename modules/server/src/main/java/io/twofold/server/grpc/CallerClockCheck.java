package io.twofold.server.grpc;

import io.twofold.api.SchemaProtos;
import io.twofold.api.v1.Proto;
import io.twofold.model.ErrorCode;
import io.twofold.model.SchemaChange;
import io.twofold.model.TwofoldException;

/** Compares the caller's clock before the expiry of rows accepts the nodes' time (R83). */
final class CallerClockCheck {
  /** Exceeds the time for which a client resends a change. */
  private static final long MAX_LEAD_MS = 600_000;

  private CallerClockCheck() {}

  static SchemaChange decodeChange(Proto.SchemaChange request, long nodeTimeMs) {
    SchemaChange change = SchemaProtos.fromProto(request);
    boolean startsExpiry =
        change instanceof SchemaChange.ResumeExpiry
            || (change instanceof SchemaChange.SetExpiry set
                && set.store().isTable()
                && !set.isPaused());
    if (startsExpiry
        && request.hasCallerTimeMs()
        && request.getCallerTimeMs() < nodeTimeMs - MAX_LEAD_MS) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "the node's clock is over %d minutes ahead of the caller's, so rows could expire early; correct the wrong one"
              .formatted(MAX_LEAD_MS / 60_000));
    }
    return change;
  }
}
