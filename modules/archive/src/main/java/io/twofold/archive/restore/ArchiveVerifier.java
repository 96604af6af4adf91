package io.twofold.archive.restore;

import static java.util.Objects.requireNonNull;

import io.twofold.archive.BlockingTask;
import io.twofold.archive.format.Archive;
import io.twofold.archive.format.Base;
import io.twofold.archive.format.DamagedArchiveException;
import io.twofold.archive.format.RestorePoint;
import io.twofold.archive.format.RestorePoint.ShardState;
import io.twofold.archive.format.ShardArchive;
import io.twofold.model.ArchiveVerification;
import io.twofold.model.ShardId;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Checks that every point of an archive can be restored: reads each object that one needs, and
 * checks its checksum and the log's continuity. The archive may be written meanwhile. Thread-safe.
 */
public final class ArchiveVerifier {
  private static final int MAX_PROBLEM_COUNT = 100;

  /** Consecutive points that have the same base of one shard. */
  private record Span(ShardState first, ShardState last, long lastPointNumber) {}

  /** A new shard shares files with its parent, so its parts may equal the parent's. */
  private record StoredPart(ShardId shard, Base.Part part) {}

  private interface Check {
    void run() throws IOException;
  }

  private final Archive archive;
  private final @Nullable StateDigester digester;
  private final Map<ShardId, List<Span>> spansByShard = new TreeMap<>();
  private final Set<String> problems = new ConcurrentSkipListSet<>();
  private final LongAdder pointCount = new LongAdder();
  private final LongAdder byteCount = new LongAdder();

  /** With a {@code digester}, also compares each base and its log with the next base. */
  public ArchiveVerifier(Archive archive, @Nullable StateDigester digester) {
    this.archive = archive;
    this.digester = digester;
  }

  /** Runs the verification on {@code workers}, a shard on each. Called once. */
  public CompletableFuture<ArchiveVerification> verifyArchive(Executor workers) {
    return BlockingTask.submit(workers, Runnable::run, this::verifyPoints)
        .thenCompose(
            shards ->
                CompletableFuture.allOf(
                    shards.stream()
                        .map(
                            shard ->
                                BlockingTask.submit(
                                    workers, Runnable::run, () -> verifyShard(shard)))
                        .toArray(CompletableFuture<?>[]::new)))
        .thenApply(_ -> describeProgress(true));
  }

  /** Checks the points and their catalogs, and returns their shards. */
  private List<ShardId> verifyPoints() throws IOException {
    long lastNumber = archive.findLastPointNumber().orElse(0);
    Set<String> catalogNames = new HashSet<>();
    for (long next = archive.findFirstPointNumber().orElse(1); next <= lastNumber; next++) {
      long number = next;
      runCheck(
          number,
          () -> {
            RestorePoint point = archive.readPoint(number);
            point.shards().forEach(state -> extendSpans(state, number));
            pointCount.increment();
            if (catalogNames.add(point.catalogName())) {
              archive.readCatalog(point);
            }
          });
    }
    if (lastNumber == 0) {
      problems.add("archive " + archive.getUrl() + " has no restore point");
    }
    return List.copyOf(spansByShard.keySet());
  }

  private ShardId verifyShard(ShardId shard) throws IOException {
    List<Span> spans = requireNonNull(spansByShard.get(shard));
    Set<StoredPart> checkedParts = new HashSet<>();
    for (int index = 0; index < spans.size(); index++) {
      Span span = spans.get(index);
      ShardState next = index + 1 < spans.size() ? spans.get(index + 1).first : null;
      runCheck(span.lastPointNumber, () -> verifySpan(span, checkedParts));
      if (digester != null) {
        runCheck(span.lastPointNumber, () -> compareStates(digester, span.last, next));
      }
    }
    return shard;
  }

  public ArchiveVerification describeProgress(boolean isComplete) {
    return new ArchiveVerification(
        isComplete, pointCount.sum(), byteCount.sum(), List.copyOf(problems));
  }

  private void extendSpans(ShardState state, long pointNumber) {
    List<Span> spans = spansByShard.computeIfAbsent(state.shard(), _ -> new ArrayList<>());
    boolean continuesSpan =
        !spans.isEmpty() && spans.getLast().last.baseNumber() == state.baseNumber();
    spans.add(new Span(continuesSpan ? spans.removeLast().first : state, state, pointNumber));
  }

  private void verifySpan(Span span, Set<StoredPart> checkedParts) throws IOException {
    ShardState root = span.last.listLineage().getFirst();
    ShardArchive shard = archive.getShard(root.shard());
    Base base = shard.readBase(root.baseNumber());
    for (Base.Part part : base.listParts()) {
      if (checkedParts.add(new StoredPart(root.shard(), part))) {
        runCheck(span.lastPointNumber, () -> shard.copyPart(part, OutputStream.nullOutputStream()));
        byteCount.add(part.byteCount());
      }
    }
    archive.readLog(
        base.summary().position(), span.last, (_, command) -> byteCount.add(command.length));
  }

  private void compareStates(
      StateDigester stateDigester, ShardState last, @Nullable ShardState next) throws IOException {
    if (next == null || next.end().chainId() != last.end().chainId()) {
      stateDigester.computeDigest(archive, last);
      return;
    }
    ShardState replayed = last.withEnd(next.end());
    if (stateDigester.computeDigest(archive, replayed)
        != stateDigester.computeDigest(archive, next)) {
      ShardArchive shard = archive.getShard(last.shard());
      throw new DamagedArchiveException(
          "archive objects %s and %s restore different contents at %s"
              .formatted(
                  shard.getBaseName(last.baseNumber()),
                  shard.getBaseName(next.baseNumber()),
                  next.end().position()));
    }
  }

  /** Records damage, unless retention has meanwhile deleted the last point that it would affect. */
  private void runCheck(long pointNumber, Check check) throws IOException {
    try {
      check.run();
    } catch (DamagedArchiveException e) {
      if (problems.size() < MAX_PROBLEM_COUNT
          && archive.findFirstPointNumber().orElse(0) <= pointNumber) {
        problems.add(String.valueOf(e.getMessage()));
      }
    }
  }
}
