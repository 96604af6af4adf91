package io.twofold.topology;

import io.twofold.model.ChangeToken;
import io.twofold.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Stands in for the token of a change that has none: what this node knew when the request can first
 * have arrived. Requests wait in the sockets of a paused node, so for a while after a pause that is
 * what it knew before. A gap between timers shows a long pause, and a skipped change a short one.
 * Used on the first loop.
 */
final class ArrivalState {
  private static final int SAMPLE_INTERVAL_MS = 50;
  private static final int MIN_PAUSE_MS = 100;

  /** The time that a resumed node may need to read all waiting requests. */
  private static final int DRAIN_TIME_MS = 3_000;

  private final EventLoop loop;
  private final Supplier<ChangeToken> currentState;
  private final Supplier<CompletableFuture<ClusterMetadata>> metadataFetcher;

  /** The versions of this node's own changes that are newer than {@link #sample}. */
  private final Map<String, Long> ownVersionsBySubject = new HashMap<>();

  private ChangeToken sample = new ChangeToken(0, 0, 0);
  private long sampledAtMs;
  private long frozenUntilMs;

  ArrivalState(
      EventLoop loop,
      Supplier<ChangeToken> currentState,
      Supplier<CompletableFuture<ClusterMetadata>> metadataFetcher) {
    this.loop = loop;
    this.currentState = currentState;
    this.metadataFetcher = metadataFetcher;
  }

  void start() {
    sampledAtMs = loop.nowMs();
    frozenUntilMs = sampledAtMs;
    takeSample();
    loop.scheduleRepeating(SAMPLE_INTERVAL_MS, this::takeSample);
  }

  ChangeToken createToken(long requestId, String subject) {
    takeSample();
    long version =
        Math.max(sample.metadataVersion(), ownVersionsBySubject.getOrDefault(subject, 0L));
    return new ChangeToken(requestId, version, sample.startsDigest());
  }

  /** Notes a change that applied with a token of {@link #createToken}, so nothing overtook it. */
  void onApplied(ChangeLog.Entry change) {
    ownVersionsBySubject.merge(change.subject(), change.version(), Math::max);
  }

  /** Must precede the node's adoption of {@code newer}. */
  void beforeAdopting(ClusterMetadata newer) {
    if (newer.changeLog().hasAnyChangedTwiceSince(currentState.get().metadataVersion())) {
      takeSample();
      frozenUntilMs = loop.nowMs() + DRAIN_TIME_MS;
    }
  }

  private void takeSample() {
    if (loop.nowMs() - sampledAtMs >= MIN_PAUSE_MS) {
      freezeSample();
    } else if (loop.nowMs() >= frozenUntilMs) {
      sample = currentState.get();
      ownVersionsBySubject.clear();
    }
    sampledAtMs = loop.nowMs();
  }

  /** Ends early if nothing changed during the pause, as after most garbage collections. */
  private void freezeSample() {
    long endMs = loop.nowMs() + DRAIN_TIME_MS;
    frozenUntilMs = endMs;
    var _ =
        metadataFetcher
            .get()
            .thenAcceptAsync(
                newest -> {
                  if (frozenUntilMs == endMs && newest.version() == sample.metadataVersion()) {
                    frozenUntilMs = loop.nowMs();
                  }
                },
                loop);
  }
}
