package io.twofold.topology.upgrade;

import io.twofold.replication.Endpoint;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.RpcClient;
import io.twofold.runtime.RpcServer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks running nodes for their versions. A cached handshake may predate a node's rollback. */
final class VersionSurvey {
  private static final int REQUEST_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 30;
  private static final int RESPONSE_ADDRESS = Endpoint.FIRST_NODE_ADDRESS + 31;
  private static final int CALL_TIMEOUT_MS = 1_000;
  private static final int RESEND_INTERVAL_MS = 50;
  private static final int SURVEY_TIMEOUT_MS = 2_000;

  private final EventLoop loop;
  private final RpcClient client;

  VersionSurvey(EventLoop loop, Supplier<VersionReport> ownReport) {
    this.loop = loop;
    this.client = new RpcClient(loop, RESPONSE_ADDRESS);
    RpcServer.register(loop, REQUEST_ADDRESS, (_, responder) -> responder.accept(ownReport.get()));
  }

  /**
   * Polls each node until its report satisfies {@code condition}. The result omits the nodes for
   * which that timed out.
   */
  CompletableFuture<Map<Integer, VersionReport>> collectReports(
      List<Integer> nodeIds, Predicate<VersionReport> condition) {
    Round round = new Round(nodeIds.size(), condition);
    nodeIds.forEach(round::pollNode);
    return round.result;
  }

  private final class Round {
    private final CompletableFuture<Map<Integer, VersionReport>> result = new CompletableFuture<>();
    private final Map<Integer, VersionReport> reports = new TreeMap<>();
    private final long deadlineMs = loop.nowMs() + SURVEY_TIMEOUT_MS;
    private final Predicate<VersionReport> condition;
    private int pendingCount;

    Round(int nodeCount, Predicate<VersionReport> condition) {
      this.pendingCount = nodeCount;
      this.condition = condition;
    }

    void pollNode(int nodeId) {
      client.call(
          nodeId,
          REQUEST_ADDRESS,
          _ -> {},
          CALL_TIMEOUT_MS,
          response -> onResponse(nodeId, response));
    }

    private void onResponse(int nodeId, @Nullable ByteReader response) {
      VersionReport report = response == null ? null : VersionReport.decode(response);
      if (report != null && condition.test(report)) {
        reports.put(nodeId, report);
      } else if (loop.nowMs() < deadlineMs) {
        loop.schedule(RESEND_INTERVAL_MS, () -> pollNode(nodeId));
        return;
      }
      if (--pendingCount == 0) {
        result.complete(reports);
      }
    }
  }
}
