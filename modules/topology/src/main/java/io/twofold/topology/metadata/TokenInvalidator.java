package io.twofold.topology.metadata;

import io.twofold.runtime.EventLoop;
import io.twofold.topology.Topology;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/** Writes a node's fences to the {@link ChangeLog} in batches, one at a time. Runs on the loop. */
public final class TokenInvalidator {
  private final EventLoop loop;
  private final Topology topology;
  private final Set<String> queuedSubjects = new LinkedHashSet<>();
  private final Set<Long> queuedRequestIds = new LinkedHashSet<>();
  private CompletableFuture<ClusterMetadata> lastBatch = new CompletableFuture<>();
  private CompletableFuture<?> lastBatchEnd = CompletableFuture.allOf();

  public TokenInvalidator(EventLoop loop, Topology topology) {
    this.loop = loop;
    this.topology = topology;
  }

  /** Completes with metadata that fences every token issued before this call. */
  public CompletableFuture<ClusterMetadata> writeFence(long requestId, ChangeSubject subject) {
    boolean isNewBatch = queuedSubjects.isEmpty();
    queuedSubjects.addAll(subject.listFenceSubjects());
    queuedRequestIds.add(requestId);
    if (isNewBatch) {
      lastBatch = lastBatchEnd.thenComposeAsync(_ -> topology.updateMetadata(takeBatch()), loop);
      lastBatchEnd = lastBatch.handle((_, _) -> true);
    }
    return lastBatch;
  }

  private UnaryOperator<ClusterMetadata> takeBatch() {
    List<String> subjects = List.copyOf(queuedSubjects);
    List<Long> requestIds = List.copyOf(queuedRequestIds);
    queuedSubjects.clear();
    queuedRequestIds.clear();
    AtomicLong firstReadVersion = new AtomicLong(Long.MAX_VALUE);
    return current -> {
      long startVersion = firstReadVersion.accumulateAndGet(current.version(), Math::min);
      ChangeLog log = current.changeLog();
      // A concurrent write may have fenced some subjects already.
      Set<String> unfenced = new LinkedHashSet<>(subjects);
      log.streamSubjectsSince(startVersion).forEach(unfenced::remove);
      return unfenced.isEmpty()
          ? current
          : current.withChangeLog(
              log.appendFences(current.version() + 1, unfenced)
                  .appendReceipts(current.version() + 1, requestIds));
    };
  }
}
