package io.twofold.snapshot.view;

import io.twofold.coordinator.commit.DecisionGate;
import io.twofold.coordinator.feed.FeedLog;
import io.twofold.model.Catalog;
import io.twofold.raft.LogPosition;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replica's part of one cut. */
final class CutSession {
  private static final long CHECK_INTERVAL_MS = 100;

  final long cutId;

  /** The store of the term in which the session began. */
  final ReplicatedStore store;

  final long viewToken;
  final long startMs;
  final Catalog catalog;
  final Leases leases = new Leases();
  final Cancellable timer;
  @Nullable ViewReader reader;
  @Nullable DecisionGate heldGate;
  @Nullable FeedLog feed;
  @Nullable CompletableFuture<Message> settled;
  CompletableFuture<Message> confirmed = CompletableFuture.completedFuture(_ -> {});
  long pinnedBytes;
  boolean isOpen;
  @Nullable LogPosition position;

  CutSession(
      long cutId,
      ReplicatedStore store,
      Catalog catalog,
      EventLoop loop,
      Consumer<CutSession> endCheck) {
    this.catalog = catalog;
    viewToken = loop.random().nextLong();
    startMs = loop.nowMs();
    timer = loop.scheduleRepeating(CHECK_INTERVAL_MS, () -> endCheck.accept(this));
    this.cutId = cutId;
    this.store = store;
  }

  void recordPosition() {
    position = new LogPosition(store.term(), store.getAppliedIndex());
  }
}
