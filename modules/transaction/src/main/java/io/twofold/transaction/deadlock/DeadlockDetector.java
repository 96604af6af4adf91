package io.twofold.transaction.deadlock;

import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.replication.ClusterContext;
import io.twofold.replication.Endpoint;
import io.twofold.replication.LeaderService;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.MessageHandler;
import io.twofold.transaction.lock.Conflict;
import java.util.List;

/**
 * Joins the participants' reports into one wait-for graph and wounds one attempt of each cycle.
 *
 * <p>It stores nothing. A stale report can cost a needless retry and a lost one a delay, but
 * neither affects safety, because the victim's coordinator decides (R2).
 */
public final class DeadlockDetector implements LeaderService {
  /** The shard whose leader runs the detector. */
  public static final ShardId SHARD = new ShardId(Role.COORDINATOR, 0);

  /** Searches become rarer as the graph grows, so that they cannot take over the loop. */
  private static final int SEARCHED_CONTENDERS_PER_MS = 200;

  /** A search of all conflicts repeats lost wounds. Any other covers only what has changed. */
  private static final int FULL_SEARCH_INTERVAL_MS = 50;

  private static final int FULL_SEARCH_CONTENDERS_PER_MS = 10;
  private static final int MAX_KEYS_IN_MESSAGE = 8;

  /** Bounds the graph's memory and the duration of a search, whatever the size of the cluster. */
  private static final InternalLimit MAX_CONTENDERS =
      new InternalLimit("deadlock_detector_contenders", 200_000, 32);

  private final ClusterContext context;

  public DeadlockDetector(ClusterContext context) {
    this.context = context;
  }

  @Override
  public void start(ReplicatedStore store) {
    store
        .loop()
        .register(Endpoint.DEADLOCK_DETECTOR.getAddress(SHARD), new ReportHandler(store.loop()));
  }

  private final class ReportHandler implements MessageHandler {
    private final EventLoop loop;
    private final Victims victims;
    private final ReportedConflicts reports;
    private boolean isSearchScheduled;
    private long searchDelayMs = 1;
    private long nextFullSearchMs;

    ReportHandler(EventLoop loop) {
      this.loop = loop;
      this.victims = new Victims(loop, context);
      this.reports =
          new ReportedConflicts(
              loop.getLimit(MAX_CONTENDERS), context.getShardMap().countParticipants());
    }

    @Override
    public void onMessage(int senderNodeId, ByteReader reader) {
      WaitReport report = WaitReport.decode(reader);
      reports.applyReport(report, loop.nowMs());
      boolean hasNoConflict = report.isComplete() && report.addedConflicts().isEmpty();
      if (!isSearchScheduled && !hasNoConflict) {
        isSearchScheduled = true;
        loop.schedule(searchDelayMs, this::breakDeadlocks);
      }
    }

    private void breakDeadlocks() {
      isSearchScheduled = false;
      victims.removeExpired();
      List<Conflict> conflicts = reports.takeAffectedConflicts(loop.nowMs());
      searchDelayMs = 1L + Conflict.countContenders(conflicts) / SEARCHED_CONTENDERS_PER_MS;
      if (loop.nowMs() >= nextFullSearchMs) {
        conflicts = reports.listConflicts(loop.nowMs());
        nextFullSearchMs =
            loop.nowMs()
                + FULL_SEARCH_INTERVAL_MS
                + Conflict.countContenders(conflicts) / FULL_SEARCH_CONTENDERS_PER_MS;
      }
      for (WaitForGraph.Deadlock deadlock :
          WaitForGraph.findDeadlocks(conflicts, victims::contains)) {
        List<String> keys = deadlock.keyDescriptions();
        victims.wound(
            deadlock.victim().attempt(),
            SHARD,
            "deadlock of "
                + keys.size()
                + " transactions on "
                + String.join(
                    " and ", keys.subList(0, Math.min(keys.size(), MAX_KEYS_IN_MESSAGE))));
      }
    }
  }
}
