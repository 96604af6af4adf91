package io.twofold.server;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.twofold.coordinator.gateway.CallService;
import io.twofold.model.ClusterService;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.process.Waiting;
import io.twofold.server.access.AuditLog;
import io.twofold.server.access.GuardedServices;
import io.twofold.server.access.LargeRequests;
import io.twofold.server.access.RequestTimer;
import io.twofold.server.grpc.GrpcServer;
import io.twofold.server.http.HttpServer;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** The gRPC and HTTP servers of one node. */
public final class ApiServer implements AutoCloseable {
  private final GrpcServer grpc;
  private final HttpServer http;

  private ApiServer(GrpcServer grpc, HttpServer http) {
    this.grpc = grpc;
    this.http = http;
  }

  /** Binds both ports, or neither. */
  public static ApiServer start(
      ServerOptions options,
      CallService transactions,
      ClusterService cluster,
      MemoryPlan budgets,
      PrometheusMeterRegistry meters)
      throws IOException {
    GuardedServices services =
        new GuardedServices(
            options.authenticator(),
            transactions,
            new RequestTimer(meters),
            cluster,
            budgets,
            new LargeRequests(budgets),
            new AuditLog(Instant::now));
    // Loading this code later, under load, would invalidate much of what has been compiled.
    var _ = meters.scrape();
    GrpcServer grpc = GrpcServer.start(options, services);
    try {
      return new ApiServer(grpc, HttpServer.start(options, services, meters));
    } catch (IOException e) {
      grpc.close();
      throw e;
    }
  }

  public int getGrpcPort() {
    return grpc.getPort();
  }

  public int getHttpPort() {
    return http.getPort();
  }

  /** Accepts no further calls, and waits up to {@code timeout} for the replies to running ones. */
  public void drainCalls(Duration timeout) {
    grpc.startDrain();
    http.startDrain();
    Waiting.waitUntil(timeout, () -> grpc.isDrained() && http.isDrained());
  }

  /** Closes every connection. Clients resend what was in flight to other nodes. */
  @Override
  public void close() {
    grpc.close();
    http.close();
  }
}
