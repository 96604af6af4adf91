package io.twofold.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.TransactionService;
import io.twofold.simulation.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class BackgroundChecksTest {
  /** The lease 0 means a minute, for which a stopped node's probes would hold their views. */
  @Test
  void probesForRoomHaveAShortLease() {
    List<Integer> leasesMs = new ArrayList<>();
    TransactionService service =
        request -> {
          if (request instanceof Request.OpenSnapshot(int leaseMs)) {
            leasesMs.add(leaseMs);
          }
          return CompletableFuture.completedFuture(
              new Reply(null, Status.ACTIVE, List.of(), null, false, false, "snapshot", null));
        };
    BackgroundChecks checks =
        new BackgroundChecks(service, new SimulatedWorld(1).addNode(0, _ -> {}).loop());

    checks.runRound(Map.of("check", CompletableFuture::allOf)).join();

    assertThat(leasesMs).hasSize(2).allMatch(leaseMs -> leaseMs > 0 && leaseMs <= 10_000);
  }
}
