package io.twofold.server.access;

import io.twofold.api.TraceParents;
import io.twofold.coordinator.gateway.CallService;
import io.twofold.model.ClusterService;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.RequestMemory;
import org.jspecify.annotations.Nullable;

/** The node's services, and the authenticator that guards them. */
public record GuardedServices(
    Authenticator authenticator,
    CallService transactions,
    RequestTimer timer,
    ClusterService cluster,
    MemoryPlan budgets,
    LargeRequests largeRequests,
    AuditLog auditLog) {
  /**
   * Returns the services as one caller may use them, or throws {@link TwofoldException}.
   *
   * @param address the caller's socket address
   * @param memory the reservation of the caller's exchange or gRPC call
   */
  public Session openSession(
      @Nullable String authorization,
      @Nullable String traceParent,
      String address,
      RequestMemory memory) {
    try {
      return new Session(
          this,
          new Grant(authenticator, authorization, address),
          TraceParents.selectSampled(traceParent),
          memory,
          null);
    } catch (TwofoldException e) {
      throw auditLog.recordRefusal(new AuditLog.Origin(null, address), e);
    }
  }
}
