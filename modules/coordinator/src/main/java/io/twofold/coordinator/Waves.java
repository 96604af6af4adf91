package io.twofold.coordinator;

import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.InternalLimit;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of cohorts whose commits are logged and not yet durable. Those of one Raft entry are
 * a <i>wave</i>, and are answered together.
 *
 * <p>The votes for a large cohort arrive from several nodes, a little apart. An entry for each
 * would multiply the syncs and the messages of phase two, so such a wave stays open briefly (R200).
 */
final class Waves {
  /** The wave of a smaller cohort is proposed at once. */
  private static final InternalLimit MIN_COHORT_SIZE =
      new InternalLimit("delayed_wave_cohort_size", 16, 1);

  private static final int MAX_DELAY_MS = 2;

  /** One in this many members may be missing, since some always wait for a lock. */
  private static final int MEMBERS_PER_STRAGGLER = 16;

  record DecidedMember(long sequence, Call call) {}

  private record Wave(List<Call> calls, LongArrayList sequences, long startMs) {}

  private final Coordinator coordinator;
  private final ReplicatedStore store;

  /** Oldest first. */
  private final ArrayDeque<Wave> waves = new ArrayDeque<>();

  private @Nullable Wave openWave;
  private @Nullable Cancellable proposalTimeout;
  private int memberCount;
  private int lastSize;

  Waves(Coordinator coordinator, ReplicatedStore store) {
    this.coordinator = coordinator;
    this.store = store;
  }

  int getMemberCount() {
    return memberCount;
  }

  /** Adds a member whose commit the caller has just logged. {@link #scheduleProposal} follows. */
  void addMember(long sequence, Call call) {
    Wave wave = openWave;
    if (wave == null) {
      int capacity = lastSize + lastSize / 2;
      wave = new Wave(new ArrayList<>(capacity), new LongArrayList(capacity), store.loop().nowMs());
      openWave = wave;
      waves.add(wave);
      store.writeAtBatchEnd(this::closeWave);
      store.whenDurableDeferred(() -> answerWave(waves.remove()));
    }
    wave.calls.add(call);
    wave.sequences.add(sequence);
    memberCount++;
  }

  /** Has the open wave proposed, whose latest member is of {@code cohort}. */
  void scheduleProposal(Cohort cohort) {
    if (cohort.size() < store.loop().getLimit(MIN_COHORT_SIZE)
        || cohort.getRemainingCount() <= cohort.size() / MEMBERS_PER_STRAGGLER) {
      proposeWave();
    } else if (proposalTimeout == null) {
      proposalTimeout = store.loop().schedule(MAX_DELAY_MS, this::proposeWave);
    }
  }

  private void proposeWave() {
    store.whenDurable(() -> {});
  }

  private void closeWave() {
    openWave = null;
    if (proposalTimeout != null) {
      proposalTimeout.cancel();
      proposalTimeout = null;
    }
  }

  boolean isWaveOpen() {
    return openWave != null;
  }

  boolean hasMember(long sequence) {
    return waves.stream().anyMatch(wave -> wave.sequences.contains(sequence));
  }

  Stream<DecidedMember> listMembers() {
    return waves.stream()
        .flatMap(
            wave ->
                IntStream.range(0, wave.calls.size())
                    .mapToObj(
                        index ->
                            new DecidedMember(
                                wave.sequences.getLong(index), wave.calls.get(index))));
  }

  private void answerWave(Wave wave) {
    lastSize = wave.calls.size();
    memberCount -= lastSize;
    coordinator.preparedGauge.add(-lastSize);
    coordinator.preloader.preloadCallFields(wave.calls);
    long durationMs = store.loop().nowMs() - wave.startMs;
    for (int index = 0; index < wave.calls.size(); index++) {
      coordinator.stageTimers.recordIfSampled(
          wave.sequences.getLong(index), StageTimers.Stage.DECISION, durationMs);
      wave.calls.get(index).reply(CoordinatorReply.COMMITTED);
    }
  }
}
