package io.twofold.snapshot.view;

import static java.util.Objects.requireNonNull;

import io.twofold.coordinator.CoordinatorKeys;
import io.twofold.document.json.ValueMapping;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.ShardView;
import io.twofold.replication.TransientLog;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteWindow;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import io.twofold.snapshot.cut.BackupDriver;
import io.twofold.snapshot.cut.ShardRequest;
import io.twofold.snapshot.cut.ShardRequest.ReadResults;
import io.twofold.snapshot.cut.ShardRequest.Reads;
import io.twofold.snapshot.cut.ShardResponse;
import io.twofold.storage.KeyRange;
import io.twofold.transaction.AttemptId;
import io.twofold.transaction.Command;
import io.twofold.transaction.ScanPage;
import io.twofold.transaction.SnapshotRead;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the committed values of one view. */
final class ViewReader {
  private static final InternalLimit PAGE_BYTES =
      new InternalLimit("view_page_bytes", 512 << 10, 16);

  /** Further requests wait, so that readers cannot fill the node's memory with pages. */
  private static final InternalLimit MAX_RUNNING_COUNT =
      new InternalLimit("running_view_read_count", 4, 1);

  private static final InternalLimit MAX_WAITING_COUNT =
      new InternalLimit("waiting_view_read_count", 1_024, 1);

  /**
   * Once the oldest read has waited so long, the newest runs first. It has time left to complete.
   */
  private static final long MAX_ORDERED_WAIT_MS = 500;

  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private final EventLoop loop;
  private final ShardId shard;
  private final ShardView view;
  private final Executor worker;
  private final ByteBudget.Account memory;
  private final ByteWindow.Share readShare;

  /** The reads that wait for {@link #readShare}, which drops them when it closes. */
  private final Set<Runnable> pendingReservations = new LinkedHashSet<>();

  /** Null on a coordinator shard, which has no prepared attempts. */
  private final @Nullable ShardInDoubtResolution inDoubtResolution;

  /** The pages that are being read, by the two keys of their range. */
  private final Map<List<ByteKey>, CompletableFuture<Message>> runningPages = new HashMap<>();

  /** The response to the latest copy of each pending READ or EXECUTE, by the call's id. */
  private final Map<Long, CompletableFuture<Message>> pendingResponses = new HashMap<>();

  private final SequencedSet<Execution> waiting = new LinkedHashSet<>();
  private int runningCount;
  private boolean isClosed;

  ViewReader(
      EventLoop loop,
      ShardId shard,
      ShardView view,
      Catalog catalog,
      ViewResources resources,
      ByteBudget budget) {
    this.loop = loop;
    this.shard = shard;
    this.view = view;
    this.worker = resources.worker();
    this.readShare = resources.readWindow().openShare(loop);
    this.memory = budget.openAccount();
    this.inDoubtResolution =
        switch (shard.role()) {
          case ROW -> new RowInDoubtResolution(catalog);
          case DOCUMENT -> new DocumentInDoubtResolution(catalog, ValueMapping.of(view));
          case COORDINATOR, METADATA -> null;
        };
  }

  ShardView.Cost getCost() {
    return view.getCost();
  }

  void close() {
    isClosed = true;
    view.close();
    memory.close();
    readShare.close();
    List.copyOf(pendingReservations).forEach(Runnable::run);
  }

  CompletableFuture<Message> readCommitRecords() {
    byte keyspace = CoordinatorKeys.COMMIT_RECORD;
    return readAll(KeyRange.ofKeyspace(keyspace), new ArrayList<>())
        .thenApply(records -> new ScanPage(TransientLog.decodeRecords(keyspace, records), null));
  }

  /** Fails if a schema change kept the view from opening, so that its cut is repeated. */
  CompletableFuture<?> confirmCatalog() {
    return view.confirmCatalog()
        .thenAccept(
            isConfirmed -> {
              if (!isConfirmed) {
                throw ShardResponse.createError(
                    ErrorCode.UNAVAILABLE, shard, "a schema changed while its view was opened");
              }
            });
  }

  CompletableFuture<?> settle(List<ShardRequest.Vote> committedVotes) {
    ShardInDoubtResolution target = inDoubtResolution;
    if (target == null || committedVotes.isEmpty()) {
      return CompletableFuture.allOf();
    }
    Map<AttemptId, byte[]> tokens = new HashMap<>();
    committedVotes.forEach(vote -> tokens.put(vote.attempt(), vote.token()));
    return readAll(KeyRange.ofKeyspace(target.getPreparedKeyspace()), new ArrayList<>())
        .thenAcceptAsync(records -> target.addPrepared(records, tokens), worker);
  }

  /** Returns the first {@link ScanPage} of a range. */
  CompletableFuture<Message> readPage(byte[] fromKey, byte[] toKey, long callId) {
    return startOrJoinCall(callId, () -> sharePageRead(fromKey, toKey));
  }

  /**
   * Runs {@code starter} unless the call is pending. Of the waiting requests with one {@code
   * callId}, only the latest completes, since each response is a copy of the results.
   */
  private CompletableFuture<Message> startOrJoinCall(
      long callId, Supplier<CompletableFuture<Message>> starter) {
    if (!pendingResponses.containsKey(callId)) {
      var _ =
          starter
              .get()
              .whenCompleteAsync(
                  (body, failure) -> {
                    CompletableFuture<Message> latest =
                        requireNonNull(pendingResponses.remove(callId));
                    if (failure == null) {
                      latest.complete(body);
                    } else {
                      latest.completeExceptionally(failure);
                    }
                  },
                  loop);
    }
    CompletableFuture<Message> response = new CompletableFuture<>();
    pendingResponses.put(callId, response);
    return response;
  }

  private CompletableFuture<Message> sharePageRead(byte[] fromKey, byte[] toKey) {
    List<ByteKey> range = List.of(new ByteKey(fromKey), new ByteKey(toKey));
    CompletableFuture<Message> page = runningPages.get(range);
    if (page == null) {
      page = startPageRead(fromKey, toKey);
      runningPages.put(range, page);
      var _ = page.whenCompleteAsync((_, _) -> runningPages.keySet().remove(range), loop);
    }
    return page;
  }

  private CompletableFuture<Message> startPageRead(byte[] fromKey, byte[] toKey) {
    ShardView.Query query =
        new ShardView.Query(
            fromKey,
            toKey,
            false,
            Integer.MAX_VALUE,
            loop.getLimit(PAGE_BYTES),
            BackupDriver.MAX_CALL_TIMEOUT_MS);
    return processPage(
        query,
        NO_DEADLINE,
        page ->
            inDoubtResolution == null
                ? new ScanPage(page.entries(), ShardInDoubtResolution.findResumeKey(query, page))
                : inDoubtResolution.settlePage(query, page, true));
  }

  /** Returns the {@link ReadResults}. */
  CompletableFuture<Message> executeReads(Reads reads) {
    return startOrJoinCall(reads.callId(), () -> enqueueReads(reads));
  }

  private CompletableFuture<Message> enqueueReads(Reads reads) {
    if (waiting.size() >= loop.getLimit(MAX_WAITING_COUNT)) {
      throw createError(
          ErrorCode.OVERLOADED, loop.getLimit(MAX_WAITING_COUNT) + " reads wait for its view");
    }
    Execution execution = new Execution(reads);
    execution.reserveMemory(Command.countBytes(reads.commands()));
    waiting.add(execution);
    Cancellable timeout = loop.schedule(reads.timeoutMs(), () -> expireIfWaiting(execution));
    startWaiting();
    return execution.future.whenCompleteAsync(
        (_, _) -> {
          timeout.cancel();
          memory.release(execution.reservedBytes);
          runningCount -= execution.isStarted ? 1 : 0;
          startWaiting();
        },
        loop);
  }

  private void startWaiting() {
    if (runningCount < loop.getLimit(MAX_RUNNING_COUNT) && !waiting.isEmpty()) {
      runningCount++;
      boolean isOverloaded = loop.nowMs() - waiting.getFirst().arrivalTimeMs > MAX_ORDERED_WAIT_MS;
      Execution next = isOverloaded ? waiting.removeLast() : waiting.removeFirst();
      next.isStarted = true;
      next.runNextCommand();
    }
  }

  private void expireIfWaiting(Execution execution) {
    if (waiting.remove(execution)) {
      execution.failWithTimeout();
    }
  }

  /** Runs the commands of one request in order. */
  private final class Execution {
    final CompletableFuture<Message> future = new CompletableFuture<>();
    final long arrivalTimeMs = loop.nowMs();
    long reservedBytes;
    boolean isStarted;
    private final Reads reads;
    private final List<byte[]> results = new ArrayList<>();
    private final long deadlineMs;
    private long resultBytes;
    private int completedCount;

    /** The part of {@link #reservedBytes} that the running command keeps between its reads. */
    private long retainedBytes;

    Execution(Reads reads) {
      this.reads = reads;
      this.deadlineMs = loop.nowMs() + reads.timeoutMs();
    }

    void reserveMemory(long byteCount) {
      if (!isClosed && !memory.tryReserve(byteCount, ByteBudget.Priority.LOW)) {
        throw createError(ErrorCode.OVERLOADED, "other reads fill its node's buffer_budget");
      }
      reservedBytes += byteCount;
    }

    void setRetainedBytes(long byteCount) {
      if (byteCount > retainedBytes) {
        reserveMemory(byteCount - retainedBytes);
      } else {
        memory.release(retainedBytes - byteCount);
        reservedBytes -= retainedBytes - byteCount;
      }
      retainedBytes = byteCount;
    }

    void failWithTimeout() {
      future.completeExceptionally(
          createError(ErrorCode.OVERLOADED, "the timeout passed in the queue of its view"));
    }

    void runNextCommand() {
      if (resultBytes > Limits.MAX_RESULT_BYTES || completedCount == reads.commands().size()) {
        future.complete(
            new ReadResults(
                resultBytes, resultBytes > reads.maxResultBytes() ? List.of() : results));
      } else if (loop.nowMs() > deadlineMs) {
        failWithTimeout();
      } else {
        var _ =
            CompletableFuture.completedFuture(reads.commands().get(completedCount))
                .thenCompose(command -> runCommand(command, this))
                .thenAccept(this::addResult)
                .whenComplete(
                    (_, failure) -> {
                      if (failure != null) {
                        future.completeExceptionally(failure);
                      }
                    });
      }
    }

    private void addResult(byte[] result) {
      setRetainedBytes(0);
      resultBytes += result.length;
      completedCount++;
      if (resultBytes <= reads.maxResultBytes()) {
        reserveMemory(result.length);
        results.add(result);
      }
      runNextCommand();
    }
  }

  private CompletableFuture<byte[]> runCommand(Command command, Execution execution) {
    ShardInDoubtResolution store = requireNonNull(inDoubtResolution);
    return runRead(store, store.decodeRead(command.bytes()), command, execution);
  }

  private CompletableFuture<byte[]> runRead(
      ShardInDoubtResolution store, SnapshotRead read, Command command, Execution execution) {
    execution.setRetainedBytes(read.retainedBytes());
    return evaluateRead(store, read, command, execution.deadlineMs)
        .thenCompose(
            result -> {
              SnapshotRead next = read.continuation().get();
              return next == null
                  ? CompletableFuture.completedFuture(result)
                  : runRead(store, next, command, execution);
            });
  }

  private CompletableFuture<byte[]> evaluateRead(
      ShardInDoubtResolution store, SnapshotRead read, Command command, long deadlineMs) {
    return processPage(
        read.query(),
        deadlineMs,
        stored -> {
          ScanPage page = store.settlePage(read.query(), stored, false);
          try {
            return read.evaluator().evaluate(page.entries(), page.resumeKey());
          } catch (TwofoldException e) {
            // An operation index would make it a rejection.
            if (e.getStatus() != Status.ABORTED) {
              throw e;
            }
            throw new TwofoldException(
                e.getStatus(),
                new TransactionError(
                    e.getError().code(), e.getError().message(), command.operationIndex()));
          }
        });
  }

  /** Reads a page and has the worker process it, once the node has memory for the largest one. */
  private <T> CompletableFuture<T> processPage(
      ShardView.Query query, long deadlineMs, Function<ShardView.Page, T> processor) {
    long byteCount =
        (long) (shard.role() == Role.DOCUMENT ? Limits.MAX_DOCUMENT_BYTES : Limits.MAX_ROW_BYTES)
            + (query.maxCount() == 1 ? 0 : Math.min(query.maxBytes(), ScanPage.MAX_BYTES));
    return reserveReadMemory(byteCount)
        .thenCompose(_ -> scanView(query, deadlineMs, ErrorCode.SNAPSHOT_LOST))
        .thenApplyAsync(processor, worker)
        .whenCompleteAsync((_, _) -> readShare.releaseBytes(byteCount), loop);
  }

  /** Also completes once the view is closed, so that the read fails. */
  private CompletableFuture<Void> reserveReadMemory(long byteCount) {
    if (isClosed) {
      return CompletableFuture.allOf();
    }
    CompletableFuture<Void> reservation = new CompletableFuture<>();
    Runnable onReserved = () -> reservation.complete(null);
    pendingReservations.add(onReserved);
    readShare.reserveBytes(byteCount, onReserved);
    return reservation.thenRun(() -> pendingReservations.remove(onReserved));
  }

  private CompletableFuture<List<ReplicatedStore.Entry>> readAll(
      KeyRange range, List<ReplicatedStore.Entry> records) {
    return scanView(
            new ShardView.Query(
                range.from(), range.to(), false, Integer.MAX_VALUE, loop.getLimit(PAGE_BYTES)),
            NO_DEADLINE,
            ErrorCode.UNAVAILABLE)
        .thenCompose(
            page -> {
              records.addAll(page.entries());
              return page.hasMore()
                  ? readAll(range.startAfter(records.getLast().key()), records)
                  : CompletableFuture.completedFuture(records);
            });
  }

  /** {@code failureCode} is UNAVAILABLE while the cut is taken, which can be repeated. */
  private CompletableFuture<ShardView.Page> scanView(
      ShardView.Query query, long deadlineMs, ErrorCode failureCode) {
    CompletableFuture<ShardView.Page> page = new CompletableFuture<>();
    Consumer<String> onFailure =
        cause ->
            page.completeExceptionally(
                createError(
                    !isClosed && loop.nowMs() > deadlineMs ? ErrorCode.OVERLOADED : failureCode,
                    cause));
    if (isClosed) {
      onFailure.accept("its view has ended");
    } else {
      view.scanIfNeeded(
          query, () -> !isClosed && loop.nowMs() <= deadlineMs, page::complete, onFailure);
    }
    return page;
  }

  private TwofoldException createError(ErrorCode code, String cause) {
    return ShardResponse.createError(code, shard, cause);
  }
}
