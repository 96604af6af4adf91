package io.twofold.simulator;

import io.twofold.model.ClusterChange;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TimeRange;
import io.twofold.topology.metadata.UnusedIdTimes;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Demands that no watermark of ids stays in the future once the clocks are right (R17). Only a
 * clock error that outlasts the retention may need the operator's {@link UnusedIdTimes}.
 */
record FreshIdCheck(SimulatedCluster cluster, SimulatedClient client, Timeline timeline) {
  /** Exceeds the small clock errors, after which real time soon passes the watermark. */
  private static final long ID_LEAD_MS = 10_000;

  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final long RETRY_DELAY_MS = 200;

  void checkWatermarks(boolean hasErrorOutlastedRetention) {
    if (!timeline.counts().containsKey("fault.clock_jump") || !hasFutureWatermark()) {
      return;
    }
    if (!hasErrorOutlastedRetention) {
      throw new AssertionError(
          "a clock error shorter than outcome_retention has expired fresh ids");
    }
    timeline.count("operator.unused_id_times");
    for (int count = 0; hasFutureWatermark(); count++) {
      if (count == MAX_ATTEMPT_COUNT) {
        throw new AssertionError("fresh ids stay EXPIRED after unused_id_times was set");
      }
      TimeRange unused = new TimeRange(client.wallClockMs(), 2 * client.wallClockMs());
      var _ =
          cluster.callGateway(
              service ->
                  service.changeCluster(
                      new ClusterChange.SetSetting(UnusedIdTimes.KEY, unused.toString())));
      cluster.world().runFor(RETRY_DELAY_MS);
    }
  }

  private boolean hasFutureWatermark() {
    return cluster.getShardMap().listShards(Role.COORDINATOR).stream()
        .anyMatch(this::isFreshIdExpired);
  }

  private boolean isFreshIdExpired(ShardId shard) {
    String id =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "fresh-" + number + "@" + (client.wallClockMs() + ID_LEAD_MS))
            .filter(candidate -> cluster.getShardMap().locateId(candidate).equals(shard))
            .findFirst()
            .orElseThrow();
    for (int count = 0; count < MAX_ATTEMPT_COUNT; count++) {
      CompletableFuture<Reply> reply = client.submit(new Request.GetOutcome(id));
      if (cluster.world().tryRunUntil(ID_LEAD_MS, reply::isDone)
          && !reply.isCompletedExceptionally()) {
        Status status = reply.join().status();
        if (status == Status.EXPIRED || status == Status.UNDECIDED) {
          return status == Status.EXPIRED;
        }
      }
      cluster.world().runFor(RETRY_DELAY_MS);
    }
    throw new AssertionError("shard " + shard + " answers no lookup of an outcome");
  }
}
