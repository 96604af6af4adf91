package io.twofold.client;

import static java.util.Objects.requireNonNull;

import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.twofold.api.Batcher;
import io.twofold.api.GrpcErrors;
import io.twofold.api.TickSchedule;
import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes, resends and times out a share of the client's calls on one I/O thread.
 *
 * <p>A call goes to the node that says it leads the call's coordinator shard. If no ready node says
 * so it goes to any ready node, which forwards it. While no advertised address is reachable, the
 * addresses that the caller gave serve instead, since they may belong to a load balancer.
 *
 * <p>Steps hold locks, so they and their replies precede other calls in every queue.
 */
final class Dispatcher implements Batcher.Sink<Call>, NodeStream.Listener {
  private static final Logger logger = LoggerFactory.getLogger(Dispatcher.class);
  private static final int RECONNECT_TICKS = 250 / NodeStream.TICK_MS;
  private static final int HISTORY_CHANGE_TICKS = 1000 / NodeStream.TICK_MS;
  private static final int MIN_SILENCE_TICKS = 400 / NodeStream.TICK_MS;
  private static final int SILENCE_RESET_TICKS = 5000 / NodeStream.TICK_MS;

  /** More than a batch adds, and few enough that a falling limit does not delay replies. */
  private static final int MAX_EVICTIONS_PER_BATCH = 8192;

  static final TransactionError CLOSED =
      new TransactionError(ErrorCode.UNAVAILABLE, "the client is closed");

  private static final TransactionError TIMED_OUT_UNSENT =
      new TransactionError(ErrorCode.OVERLOADED, "the timeout passed in the client's queue");

  /** Numbers the nodes that lead shards. A shard without a known leader counts to the first. */
  record Leaders(int nodeCount, long ledShardCount, int[] nodeIndexesByShard) {
    static Leaders of(@Nullable NodeStream[] leadersByShard) {
      List<NodeStream> nodes =
          Arrays.stream(leadersByShard).filter(Objects::nonNull).distinct().toList();
      return new Leaders(
          Math.max(1, nodes.size()),
          Arrays.stream(leadersByShard).filter(Objects::nonNull).count(),
          Arrays.stream(leadersByShard)
              .mapToInt(leader -> leader == null ? 0 : nodes.indexOf(leader))
              .toArray());
    }

    int getNodeIndex(int shardIndex) {
      return shardIndex < nodeIndexesByShard.length ? nodeIndexesByShard[shardIndex] : 0;
    }
  }

  private final EventLoop loop;
  private final ClientOptions options;
  private final Batcher<Call> submittedCalls;
  private final InFlightLimit inFlight;
  private final RetryBudget retryBudget;
  private final TickSchedule ticks;
  private final NodeShares shares;
  private final AtomicLong retriedRequests = new AtomicLong();
  private final AtomicLong resends = new AtomicLong();
  private volatile List<String> addresses = List.of();
  private volatile Leaders leaders = new Leaders(1, 0, new int[0]);
  private volatile int evictablePermitCount;
  private volatile boolean usesTemplates;
  private volatile boolean isClosed;

  private final Map<String, NodeStream> streams = new HashMap<>();
  private final ResendScheduler refusedCalls;

  /** The calls that wait for any stream to become ready. */
  private final Queue<Call> unroutedCalls = new ArrayDeque<>();

  /** The calls that the current batch of replies has ended, and the final reply of each. */
  private final List<Call> answeredCalls = new ArrayList<>();

  private final List<Reply> finalReplies = new ArrayList<>();
  private @Nullable NodeStream[] leadersByShard = {};
  private List<NodeStream> readyStreams = List.of();
  private TwofoldException lastFailure =
      TwofoldException.unavailable("no coordinator node has answered");
  private long tickCount;
  private long lastReadyTick;
  private int silenceTicks = MIN_SILENCE_TICKS;
  private long lastSilenceTick;

  /** All dispatchers share the last four arguments. */
  Dispatcher(
      EventLoop loop,
      ClientOptions options,
      InFlightLimit inFlight,
      RetryBudget retryBudget,
      TickSchedule ticks,
      NodeShares shares) {
    this.shares = shares;
    this.ticks = ticks;
    this.retryBudget = retryBudget;
    this.loop = loop;
    this.options = options;
    submittedCalls = new Batcher<>(loop, this);
    this.inFlight = inFlight;
    refusedCalls = new ResendScheduler(loop, this::enqueue);
  }

  void start() {
    loop.scheduleWithFixedDelay(this::tick, 0, NodeStream.TICK_MS, TimeUnit.MILLISECONDS);
  }

  /** Sets the addresses of the coordinator nodes. Thread-safe. */
  void setAddresses(List<String> addresses) {
    this.addresses = addresses;
  }

  /** Thread-safe. */
  ClientStatistics getStatistics() {
    return new ClientStatistics(retriedRequests.get(), resends.get());
  }

  /** Returns the permits of the calls that were refused or that a node keeps back. Thread-safe. */
  int getEvictablePermitCount() {
    return evictablePermitCount;
  }

  /** Thread-safe. */
  Leaders getLeaders() {
    return leaders;
  }

  /** Returns whether any ready node accepts templates. Thread-safe. */
  boolean usesTemplates() {
    return usesTemplates;
  }

  boolean isCurrentThread() {
    return loop.inEventLoop();
  }

  /** Takes over a call and its permits. Thread-safe. */
  void submit(Call call) {
    if (call.tickMs > 0) {
      submittedCalls.addAtTick(call, call.tickMs);
    } else {
      enqueue(call);
    }
    if (isClosed) {
      failSubmittedCalls();
    }
  }

  /** Completes every call, as UNKNOWN if it may have committed. Thread-safe. */
  void close() {
    isClosed = true;
    failSubmittedCalls();
    loop.execute(
        () -> {
          List.copyOf(streams.values())
              .forEach(stream -> stream.fail(new TwofoldException(Status.RETRY, CLOSED)));
          resubmitUnroutedCalls();
          refusedCalls.removeIf(call -> true).forEach(call -> failUnsent(call, CLOSED));
          failSubmittedCalls();
        });
  }

  @Override
  public int accept(List<Call> calls) {
    for (int i = 0; i < calls.size(); i++) {
      route(calls.get(i));
    }
    int streamCount = 0;
    for (NodeStream stream : readyStreams) {
      streamCount += stream.flush() ? 1 : 0;
    }
    evictCalls();
    updateEvictablePermitCount();
    return streamCount;
  }

  private void enqueue(Call call) {
    if (call.isStep) {
      submittedCalls.addUrgent(call);
    } else {
      submittedCalls.add(call);
    }
  }

  private void route(Call call) {
    NodeStream stream = chooseStream(call);
    if (isClosed || call.isDone()) {
      failUnsent(call, CLOSED);
    } else if (stream != null) {
      stream.add(call);
    } else if (lastFailure.getStatus() == Status.INVALID) {
      call.recordUnsent(lastFailure.getError());
      complete(
          call, call.toFinalReply(Reply.ofError(call.id, Status.INVALID, lastFailure.getError())));
    } else {
      unroutedCalls.add(call);
    }
  }

  /** Ends the oldest calls of the largest backlogs while the client is over its limit. */
  private void evictCalls() {
    UnsentCalls largest = null;
    for (NodeStream stream : readyStreams) {
      if (largest == null || stream.unsentCalls.getPermitCount() > largest.getPermitCount()) {
        largest = stream.unsentCalls;
      }
    }
    for (int count = 0; count < MAX_EVICTIONS_PER_BATCH && inFlight.isExceeded(); count++) {
      Call evicted;
      if (largest != null && largest.getPermitCount() > refusedCalls.getPermitCount()) {
        evicted = largest.removeOldest();
        inFlight.recordEviction(evicted);
      } else if ((evicted = refusedCalls.evict()) == null) {
        break;
      }
      failUnsent(evicted, inFlight.overloadError);
    }
  }

  private void updateEvictablePermitCount() {
    int permitCount = refusedCalls.getPermitCount();
    for (NodeStream stream : readyStreams) {
      permitCount += stream.unsentCalls.getPermitCount();
    }
    evictablePermitCount = permitCount;
  }

  @Override
  public boolean beginSend(Call call, long nowNanos) {
    // A late step still goes once, with a timeout of 1 ms, or its locks would wait for the lease.
    boolean isLate = !call.canSendAt(nowNanos) && !(call.isStep && call.sendCount == 0);
    if (isLate || call.isDone()) {
      failUnsent(call, TIMED_OUT_UNSENT);
      return false;
    }
    if (++call.sendCount > 1) {
      resends.incrementAndGet();
      retriedRequests.addAndGet(call.sendCount == 2 ? 1 : 0);
    }
    call.sendNanos = nowNanos;
    return true;
  }

  @Override
  public void onReply(Call call, Reply reply, long nowNanos) {
    submittedCalls.recordLatency(nowNanos - call.sendNanos);
    TransactionError earlierError = call.getLastError();
    if (call.recordReply(reply) && options.resend()) {
      sendLater(call, requireNonNull(reply.error()), nowNanos);
      submittedCalls.requestDrain();
      return;
    }
    if (earlierError != null) {
      refusedCalls.onResendSucceeded(call, earlierError, nowNanos);
    }
    if (call.isStep) {
      if (call.id != null && options.resend()) {
        retryBudget.recordStep(call.id, reply, nowNanos);
      }
      complete(call, call.toFinalReply(reply));
    } else {
      answeredCalls.add(call);
      finalReplies.add(call.toFinalReply(reply));
    }
  }

  @Override
  public void onReplyBatchEnd() {
    int permitCount = 0;
    for (int i = 0; i < answeredCalls.size(); i++) {
      permitCount += answeredCalls.get(i).permitCount;
    }
    inFlight.addPermits(-permitCount);
    for (int i = 0; i < answeredCalls.size(); i++) {
      answeredCalls.get(i).finish(finalReplies.get(i));
    }
    answeredCalls.clear();
    finalReplies.clear();
  }

  @Override
  public int countLeadingNodes() {
    return leaders.nodeCount();
  }

  @Override
  public void onRoutingChange() {
    List<NodeStream> ready = streams.values().stream().filter(NodeStream::isReady).toList();
    List<NodeStream> advertised =
        ready.stream().filter(stream -> addresses.contains(stream.getAddress())).toList();
    readyStreams = advertised.isEmpty() ? ready : advertised;
    Arrays.fill(leadersByShard, null);
    for (NodeStream stream : readyStreams) {
      stream.getLedShards().forEach(shardIndex -> addClaim(shardIndex, stream));
    }
    leaders = Leaders.of(leadersByShard);
    readyStreams.stream()
        .mapToInt(NodeStream::getMaxTickMs)
        .min()
        .ifPresent(maxTickMs -> ticks.setGateways(leaders.nodeCount(), maxTickMs));
    usesTemplates = readyStreams.stream().anyMatch(NodeStream::acceptsTemplates);
    resubmitUnroutedCalls();
    for (NodeStream stream : ready) {
      stream.removeUnsentCalls(
          queue -> queue.removeIf(call -> chooseStream(call) != stream), this::enqueue);
    }
  }

  /** A deposed leader keeps its claim until it learns of its successor, so the newest counts. */
  private void addClaim(int shardIndex, NodeStream stream) {
    if (shardIndex >= leadersByShard.length) {
      leadersByShard = Arrays.copyOf(leadersByShard, shardIndex + 1);
    }
    NodeStream currentLeader = leadersByShard[shardIndex];
    if (currentLeader == null || !currentLeader.hasNewerClaim(shardIndex, stream)) {
      leadersByShard[shardIndex] = stream;
    }
  }

  @Override
  public void onFailure(NodeStream stream, TwofoldException cause, List<Call> unansweredCalls) {
    if (!isClosed && !unansweredCalls.isEmpty()) {
      logger.warn("{}; {} requests were in flight", cause.getMessage(), unansweredCalls.size());
    }
    recordFailure(cause);
    streams.remove(stream.getAddress());
    onRoutingChange();
    for (Call call : unansweredCalls) {
      call.recordLostReply(cause.getError());
      if (options.resend() && !isClosed) {
        enqueue(call);
      } else {
        complete(call, call.toFailureReply());
      }
    }
    stream.removeUnsentCalls(queue -> queue.removeIf(call -> true), this::enqueue);
  }

  /**
   * HISTORY_CHANGED counts only once no node of the client's history has answered for a while. Then
   * the addresses that the new cluster lacks must not hide it.
   */
  private void recordFailure(TwofoldException cause) {
    boolean isCutOff = tickCount - lastReadyTick >= HISTORY_CHANGE_TICKS;
    if (cause.getError().code() == ErrorCode.HISTORY_CHANGED
        ? isCutOff
        : !isCutOff || lastFailure.getError().code() != ErrorCode.HISTORY_CHANGED) {
      lastFailure = cause;
    }
  }

  private @Nullable NodeStream chooseStream(Call call) {
    NodeStream leader =
        call.shardIndex < leadersByShard.length ? leadersByShard[call.shardIndex] : null;
    if (leader != null || readyStreams.isEmpty()) {
      return leader;
    }
    return readyStreams.get(ThreadLocalRandom.current().nextInt(readyStreams.size()));
  }

  private void sendLater(Call call, TransactionError refusal, long nowNanos) {
    call.sendNanos = nowNanos + call.computeBackoffNanos();
    if (isClosed || !call.canSendAt(call.sendNanos)) {
      complete(call, call.toFailureReply());
    } else {
      refusedCalls.add(call, refusal, nowNanos);
    }
  }

  private void tick() {
    if (!readyStreams.isEmpty()) {
      lastReadyTick = tickCount;
    }
    if (tickCount++ % RECONNECT_TICKS == 0 && !isClosed) {
      addresses.forEach(this::openStream);
      if (readyStreams.stream().noneMatch(stream -> addresses.contains(stream.getAddress()))) {
        options.addresses().forEach(this::openStream);
      }
    }
    long nowNanos = System.nanoTime();
    inFlight.tick(nowNanos);
    List<Call> expiredCalls = new ArrayList<>(refusedCalls.tick(nowNanos));
    unroutedCalls.removeIf(call -> !call.canSendAt(nowNanos) && expiredCalls.add(call));
    expiredCalls.forEach(call -> failUnsent(call, lastFailure.getError()));
    for (NodeStream stream : List.copyOf(streams.values())) {
      stream.removeUnsentCalls(
          queue -> queue.removeExpired(nowNanos), call -> failUnsent(call, TIMED_OUT_UNSENT));
      for (Call call : stream.removeExpiredCalls(nowNanos)) {
        call.recordLostReply(
            new TransactionError(
                ErrorCode.UNAVAILABLE,
                "no reply from " + stream.getAddress() + " within the timeout"));
        complete(call, call.toFailureReply());
      }
      if (stream.isReady() && stream.isIdle() && !readyStreams.contains(stream)) {
        stream.fail(TwofoldException.unavailable(stream.getAddress() + " is not advertised"));
      } else {
        checkLiveness(stream);
      }
    }
    // A node's share also grows through timeouts, and through the replies of other streams.
    readyStreams.forEach(NodeStream::flush);
    // Calls also leave a backlog between batches, by a timeout or a higher request limit.
    updateEvictablePermitCount();
  }

  /** When one node after another seems silent they are all slow, and resending slows them more. */
  private void checkLiveness(NodeStream stream) {
    if (tickCount - lastSilenceTick > SILENCE_RESET_TICKS) {
      silenceTicks = MIN_SILENCE_TICKS;
    }
    boolean wasReady = stream.isReady();
    // Without another node to turn to, a short silence is no reason to resend.
    boolean hasOtherNode = readyStreams.size() > 1;
    stream.checkLiveness(
        hasOtherNode ? silenceTicks : NodeStream.CONNECT_TICKS, hasOtherNode && options.resend());
    if (wasReady && !stream.isReady()) {
      silenceTicks = Math.min(2 * silenceTicks, NodeStream.CONNECT_TICKS);
      lastSilenceTick = tickCount;
    }
  }

  private void openStream(String address) {
    try {
      streams.computeIfAbsent(
          address, unused -> new NodeStream(address, loop, options, shares, this));
    } catch (RuntimeException e) {
      // An exception would cancel the timer that ends calls at their timeout.
      lastFailure = GrpcErrors.fromGrpc(e, address);
    }
  }

  private void resubmitUnroutedCalls() {
    unroutedCalls.forEach(this::enqueue);
    unroutedCalls.clear();
  }

  private void failSubmittedCalls() {
    submittedCalls.removeAll().forEach(call -> failUnsent(call, CLOSED));
  }

  private void failUnsent(Call call, TransactionError cause) {
    call.recordUnsent(cause);
    complete(call, call.toFailureReply());
  }

  private void complete(Call call, Reply reply) {
    inFlight.addPermits(-call.permitCount);
    call.finish(reply);
  }
}
