package io.twofold.node.cold;

import static java.util.Objects.requireNonNull;

import io.twofold.archive.BlockingTask;
import io.twofold.document.cold.ColdBody;
import io.twofold.document.cold.ColdLocation;
import io.twofold.document.cold.ColdRead;
import io.twofold.document.cold.SegmentId;
import io.twofold.document.cold.SegmentReader;
import io.twofold.document.cold.SegmentWriter;
import io.twofold.document.json.Patch;
import io.twofold.document.store.ColdHeads;
import io.twofold.document.store.index.CollectionIndexes;
import io.twofold.document.store.index.IndexDirectory;
import io.twofold.objectstore.ObjectStore;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.Countdown;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.MemoryPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves a sweep's first candidates into a new segment (R270), or recalls them. Only workers call
 * the object store, so its outage pauses nothing else.
 */
final class SegmentTransfers {
  /** On one node. */
  static final int CONCURRENT_COUNT = 2;

  private static final InternalLimit SEGMENT_BYTES =
      InternalLimit.ofPlan(
          "cold_segment_bytes", plan -> plan.getCapacityBytes(MemoryPool.DOCUMENT_BODIES) / 2, 64);

  /** A chunk is read, compressed or written at once. */
  private static final InternalLimit CHUNK_DOCUMENT_COUNT =
      new InternalLimit("cold_chunk_document_count", 128, 1);

  private static final int CHUNK_BYTES = 1 << 20;

  private final ColdContext context;
  private final ReplicatedStore store;
  private final ColdHeads heads;
  private final Predicate<byte[]> isLocked;
  private IndexDirectory directory = IndexDirectory.EMPTY;

  /** Completes once the worker has ended its latest task. */
  private CompletableFuture<?> latestTask = CompletableFuture.allOf();

  private boolean isRunning;

  /** A candidate, with its new body unless it stays where it is. */
  private record Move(ColdHeads.Summary head, @Nullable ColdBody body, @Nullable String problem) {}

  private record Recall(ColdHeads.Summary head, @Nullable Patch patch, @Nullable String problem) {}

  SegmentTransfers(
      ColdContext context, ReplicatedStore store, ColdHeads heads, Predicate<byte[]> isLocked) {
    this.context = context;
    this.store = store;
    this.heads = heads;
    this.isLocked = isLocked;
    store.onClose(this::releasePermit);
  }

  /**
   * Starts a transfer, unless the node runs too many. {@code onEnded} gets null, or the failure
   * after which the candidates remain.
   */
  boolean tryTransfer(CollectionSweep sweep, Consumer<@Nullable String> onEnded) {
    if (context.transferCount().getAndUpdate(count -> Math.min(count + 1, CONCURRENT_COUNT))
        == CONCURRENT_COUNT) {
      return false;
    }
    isRunning = true;
    CompletableFuture<?> transfer =
        sweep.getAfterMs() == CollectionSweep.RECALL ? recallChunk(sweep) : moveSegment(sweep);
    var _ =
        transfer.whenCompleteAsync(
            (_, failure) -> {
              releasePermit();
              if (failure != null) {
                context.failedTransferCounter().increment();
              }
              String cause = failure == null ? null : BlockingTask.describeFailure(failure);
              store.loop().execute(() -> onEnded.accept(cause));
            },
            store.loop());
    return true;
  }

  /** A task that hangs keeps the permit, so its segment's memory stays counted. */
  private void releasePermit() {
    if (isRunning) {
      isRunning = false;
      var _ = latestTask.whenComplete((_, _) -> context.transferCount().decrementAndGet());
    }
  }

  private CompletableFuture<?> moveSegment(CollectionSweep sweep) {
    directory = directory.followCatalog(context.cluster().catalog().get());
    CollectionIndexes indexes = directory.getIndexes(sweep.candidates.getFirst().key());
    SegmentId id = new SegmentId(heads.getGeneration(), store.loop().random().nextLong());
    SegmentWriter segment = new SegmentWriter(id);
    List<Move> moves = new ArrayList<>();
    return fillSegment(segment, indexes, List.copyOf(sweep.candidates), moves)
        .thenCompose(
            _ ->
                moves.stream().allMatch(move -> move.body == null)
                    ? CompletableFuture.completedFuture(id)
                    : runTask(() -> uploadSegment(segment, id)))
        .thenCompose(_ -> applyMoves(sweep, moves));
  }

  /** Adds a move for each of the first candidates. */
  private CompletableFuture<Void> fillSegment(
      SegmentWriter segment,
      CollectionIndexes indexes,
      List<ColdHeads.Summary> candidates,
      List<Move> moves) {
    if (candidates.isEmpty() || segment.getSize() >= store.loop().getLimit(SEGMENT_BYTES)) {
      return CompletableFuture.allOf();
    }
    List<ColdHeads.Summary> chunk = selectChunk(candidates);
    return readBodyRecords(chunk)
        .thenCompose(records -> runTask(() -> addChunk(segment, indexes, chunk, records)))
        .thenCompose(
            added -> {
              moves.addAll(added);
              return fillSegment(
                  segment, indexes, candidates.subList(chunk.size(), candidates.size()), moves);
            });
  }

  private List<ColdHeads.Summary> selectChunk(Collection<ColdHeads.Summary> candidates) {
    List<ColdHeads.Summary> chunk = new ArrayList<>();
    long byteCount = 0;
    for (ColdHeads.Summary head : candidates) {
      if (byteCount >= CHUNK_BYTES || chunk.size() == store.loop().getLimit(CHUNK_DOCUMENT_COUNT)) {
        break;
      }
      chunk.add(head);
      byteCount += head.size();
    }
    return chunk;
  }

  private CompletableFuture<Map<ByteKey, byte[]>> readBodyRecords(List<ColdHeads.Summary> chunk) {
    CompletableFuture<Map<ByteKey, byte[]>> result = new CompletableFuture<>();
    Map<ByteKey, byte[]> records = new HashMap<>();
    Countdown.runAll(
        chunk.stream().filter(head -> head.cold() == null).toList(),
        (head, onRead) ->
            heads.readBodyRecord(
                head,
                record -> {
                  if (record != null) {
                    records.put(head.key(), record);
                  }
                  onRead.run();
                }),
        () -> result.complete(records));
    return result;
  }

  /** Runs on the worker. */
  private List<Move> addChunk(
      SegmentWriter segment,
      CollectionIndexes indexes,
      List<ColdHeads.Summary> chunk,
      Map<ByteKey, byte[]> records)
      throws IOException {
    Map<ByteKey, ColdRead> reads = readColdRecords(chunk);
    List<Move> moves = new ArrayList<>();
    for (ColdHeads.Summary head : chunk) {
      ColdRead read = reads.get(head.key());
      if (read instanceof ColdRead.Failed(String cause)) {
        moves.add(new Move(head, null, cause));
        continue;
      }
      byte[] text =
          read instanceof ColdRead.Found found
              ? found.decodeText()
              : head.decodeText(records.get(head.key()));
      ColdBody body =
          text == null
              ? null
              : indexes.createColdBody(head.key(), text, segment.addDocument(head.key(), text));
      moves.add(new Move(head, body, null));
    }
    return moves;
  }

  /** Runs on the worker. */
  private Map<ByteKey, ColdRead> readColdRecords(List<ColdHeads.Summary> chunk) throws IOException {
    List<ColdHeads.Summary> coldHeads = chunk.stream().filter(head -> head.cold() != null).toList();
    List<CompletableFuture<ColdRead>> results =
        new SegmentReader(context.connection().getStore())
            .readRecords(
                coldHeads.stream().map(head -> requireNonNull(head.cold()).pointer()).toList());
    Map<ByteKey, ColdRead> reads = new HashMap<>();
    for (int index = 0; index < coldHeads.size(); index++) {
      reads.put(coldHeads.get(index).key(), results.get(index).join());
    }
    return reads;
  }

  /** Runs on the worker. An old disk image may run before the check of R280 has stopped it. */
  private SegmentId uploadSegment(SegmentWriter segment, SegmentId id) throws IOException {
    ObjectStore objects = context.connection().getStore();
    segment.upload(objects);
    if (new ColdLocation(objects).readHighestMarker() > id.generation()) {
      throw new IOException("generation " + id.generation() + " is already being deleted");
    }
    return id;
  }

  /** Writes one chunk of heads at a time, and waits until it is durable. */
  private CompletableFuture<Void> applyMoves(CollectionSweep sweep, List<Move> moves) {
    if (moves.isEmpty()) {
      return CompletableFuture.allOf();
    }
    int count = Math.min(moves.size(), store.loop().getLimit(CHUNK_DOCUMENT_COUNT));
    List<Move> chunk = moves.subList(0, count);
    Set<ByteKey> movedKeys = new HashSet<>();
    CompletableFuture<Void> isDurable = new CompletableFuture<>();
    Countdown.runAll(
        chunk.stream().filter(move -> move.body != null).toList(),
        (move, onTried) ->
            heads.moveDocument(
                move.head.key(),
                move.head.version(),
                requireNonNull(move.body),
                isLocked,
                isMoved -> {
                  if (isMoved) {
                    movedKeys.add(move.head.key());
                  }
                  onTried.run();
                }),
        () -> {
          context.movedCounter().increment(movedKeys.size());
          chunk.forEach(
              move ->
                  recordResult(
                      sweep, movedKeys.contains(move.head.key()), move.body, move.problem));
          store.whenDurable(() -> isDurable.complete(null));
        });
    return isDurable.thenComposeAsync(
        _ -> applyMoves(sweep, moves.subList(count, moves.size())), store.loop());
  }

  private CompletableFuture<?> recallChunk(CollectionSweep sweep) {
    List<ColdHeads.Summary> chunk = selectChunk(sweep.candidates);
    return runTask(() -> createRecalls(chunk)).thenCompose(recalls -> applyRecalls(sweep, recalls));
  }

  /** Runs on the worker. */
  private List<Recall> createRecalls(List<ColdHeads.Summary> chunk) throws IOException {
    Map<ByteKey, ColdRead> reads = readColdRecords(chunk);
    return chunk.stream()
        .map(
            head ->
                switch (requireNonNull(reads.get(head.key()))) {
                  case ColdRead.Found found ->
                      new Recall(head, ColdHeads.createRecallPatch(found), null);
                  case ColdRead.Failed(String cause) -> new Recall(head, null, cause);
                })
        .toList();
  }

  private CompletableFuture<Void> applyRecalls(CollectionSweep sweep, List<Recall> recalls) {
    Set<ByteKey> recalledKeys = new HashSet<>();
    CompletableFuture<Void> isDurable = new CompletableFuture<>();
    Countdown.runAll(
        recalls.stream().filter(recall -> recall.patch != null).toList(),
        (recall, onTried) ->
            heads.recallDocument(
                recall.head.key(),
                recall.head.version(),
                requireNonNull(recall.patch),
                isLocked,
                version -> {
                  if (version > 0) {
                    recalledKeys.add(recall.head.key());
                  }
                  onTried.run();
                }),
        () -> {
          recalls.forEach(
              recall ->
                  recordResult(
                      sweep, recalledKeys.contains(recall.head.key()), null, recall.problem));
          isDurable.complete(null);
        });
    return isDurable;
  }

  private static void recordResult(
      CollectionSweep sweep, boolean isWritten, @Nullable ColdBody body, @Nullable String problem) {
    if (isWritten) {
      sweep.completeCandidate(body);
    } else {
      sweep.skipCandidate();
    }
    if (problem != null) {
      sweep.reportProblem(problem);
    }
  }

  /** Completes on the loop, or never once the leadership has ended. */
  private <T> CompletableFuture<T> runTask(BlockingTask<T> task) {
    CompletableFuture<T> result =
        BlockingTask.submit(context.transferWorker(), Runnable::run, task);
    latestTask = result;
    return result.whenCompleteAsync((_, _) -> {}, store.loop());
  }
}
