package io.twofold.coordinator;

import io.twofold.replication.ReplicatedStore;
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
 */
final class Waves {
  record DecidedMember(long sequence, Call call) {}

  private record Wave(List<Call> calls, LongArrayList sequences, long startMs) {}

  private final Coordinator coordinator;
  private final ReplicatedStore store;

  /** Oldest first. */
  private final ArrayDeque<Wave> waves = new ArrayDeque<>();

  private @Nullable Wave openWave;
  private int memberCount;
  private int lastSize;

  Waves(Coordinator coordinator, ReplicatedStore store) {
    this.coordinator = coordinator;
    this.store = store;
  }

  int getMemberCount() {
    return memberCount;
  }

  /** Adds a member whose commit the caller has just logged. */
  void addMember(long sequence, Call call) {
    Wave wave = openWave;
    if (wave == null) {
      int capacity = lastSize + lastSize / 2;
      wave = new Wave(new ArrayList<>(capacity), new LongArrayList(capacity), store.loop().nowMs());
      openWave = wave;
      waves.add(wave);
      store.writeAtBatchEnd(() -> openWave = null);
      store.whenDurable(() -> answerWave(waves.remove()));
    }
    wave.calls.add(call);
    wave.sequences.add(sequence);
    memberCount++;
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
