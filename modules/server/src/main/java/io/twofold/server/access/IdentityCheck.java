package io.twofold.server.access;

import io.twofold.api.IdentityHeaders;
import io.twofold.model.ErrorCode;
import io.twofold.model.ServedHistory;
import io.twofold.model.TwofoldException;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The node's side of the {@link IdentityHeaders}, for both ports. */
public record IdentityCheck(Supplier<ServedHistory> history) {
  private static final String HISTORY_CHANGED_MESSAGE =
      "the cluster was restored or founded again since this client connected, so outcomes that the"
          + " client has seen may be lost; connect again, and restart each event from its first id";

  /** Returns the headers of a response. */
  public Map<String, String> getResponseHeaders() {
    ServedHistory served = history.get();
    return served.historyId() == null
        ? Map.of(IdentityHeaders.CLUSTER_ID, served.clusterId())
        : Map.of(
            IdentityHeaders.CLUSTER_ID,
            served.clusterId(),
            IdentityHeaders.HISTORY_ID,
            served.historyId(),
            IdentityHeaders.MEMBERSHIP_VERSION,
            Long.toString(served.membershipVersion()));
  }

  /**
   * Throws {@link TwofoldException} if a request names another cluster or history, or a later
   * membership.
   *
   * @param isStream whether the response's headers precede its outcomes, and so must be final
   */
  public void checkRequest(Function<String, @Nullable String> headers, boolean isStream) {
    ServedHistory served = history.get();
    String clusterId = headers.apply(IdentityHeaders.CLUSTER_ID);
    String historyId = headers.apply(IdentityHeaders.HISTORY_ID);
    // A restored cluster may have a new cluster_id.
    boolean isRestored = historyId != null && historyId.equals(served.restoredHistoryId());
    if (clusterId != null && !clusterId.equals(served.clusterId()) && !isRestored) {
      throw TwofoldException.unavailable(
          "the node has another cluster_id than the cluster that this client first connected to");
    }
    if (served.historyId() == null && (historyId != null || isStream)) {
      throw TwofoldException.unavailable("this node has not heard from its cluster");
    }
    if (historyId != null && !historyId.equals(served.historyId())) {
      throw TwofoldException.invalid(ErrorCode.HISTORY_CHANGED, HISTORY_CHANGED_MESSAGE);
    }
    // A later client names no history only until a node has sent one, and so before any outcome.
    if (served.isRestored()
        && clusterId != null
        && historyId == null
        && headers.apply(IdentityHeaders.CLIENT_VERSION) == null) {
      throw TwofoldException.invalid(
          ErrorCode.HISTORY_CHANGED,
          "the cluster was restored, and a client that sends %s without %s may have seen outcomes that are lost; upgrade the client to 0.5.0 or later, or send both headers"
              .formatted(IdentityHeaders.CLUSTER_ID, IdentityHeaders.HISTORY_ID));
    }
    String membershipVersion = headers.apply(IdentityHeaders.MEMBERSHIP_VERSION);
    if (membershipVersion != null) {
      requireMembership(membershipVersion, served);
    }
  }

  private static void requireMembership(String text, ServedHistory served) {
    long version =
        IdentityHeaders.parseVersion(text)
            .orElseThrow(
                () ->
                    TwofoldException.invalid(
                        ErrorCode.MALFORMED,
                        "the header "
                            + IdentityHeaders.MEMBERSHIP_VERSION
                            + " must be a number from a response"));
    if (version > served.membershipVersion()) {
      throw TwofoldException.unavailable(
          "this node has not heard of a recovery or an added node that the client has seen: its membership version is %d, expected at least %d"
              .formatted(served.membershipVersion(), version));
    }
  }
}
