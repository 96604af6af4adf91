package io.twofold.topology.metadata;

import static java.util.Objects.requireNonNull;

import io.twofold.model.ErrorCode;
import io.twofold.model.ShardId;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.replication.Endpoint;
import io.twofold.replication.ShardRouter;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Cancellable;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcClient;
import io.twofold.topology.metadata.MetadataCodec.KnownCatalog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads and changes the metadata shard's register, linearizably. */
public final class MetadataClient {
  private static final int MIN_RESEND_DELAY_MS = 300;
  private static final int MAX_RESEND_DELAY_MS = 1_200;
  private static final int LEADER_POLL_INTERVAL_MS = 20;
  private static final int TOTAL_TIMEOUT_MS = 5_000;

  private final EventLoop loop;
  private final ShardRouter router;
  private final RpcClient rpcClient;
  private final Supplier<ClusterMetadata> localMetadata;
  private final Consumer<ClusterMetadata> observer;
  private final MetadataCodec codec = new MetadataCodec();
  private final ArrayDeque<Fetch> fetches = new ArrayDeque<>();
  private boolean isFetching;

  /** Only the first has a proposal in flight, since at most one for each version can succeed. */
  private final ArrayDeque<Update> proposers = new ArrayDeque<>();

  private record Fetch(
      CompletableFuture<ClusterMetadata> result,
      long deadlineMs,
      Consumer<ClusterMetadata> onResponse) {}

  /** {@code observer} sees every version that a response shows. */
  public MetadataClient(
      EventLoop loop,
      ShardRouter router,
      int responseAddress,
      Supplier<ClusterMetadata> localMetadata,
      Consumer<ClusterMetadata> observer) {
    this.loop = loop;
    this.router = router;
    this.rpcClient = new RpcClient(loop, responseAddress);
    this.localMetadata = localMetadata;
    this.observer = observer;
  }

  /** Applies {@code change} to the newest version, again if another change comes first. */
  public CompletableFuture<ClusterMetadata> update(UnaryOperator<ClusterMetadata> change) {
    return startUpdate(change, false);
  }

  /**
   * Like {@link #update}, for a change that may share its version with others of this kind, and
   * that alters nothing once applied.
   */
  public CompletableFuture<ClusterMetadata> updateInBatch(UnaryOperator<ClusterMetadata> change) {
    return startUpdate(change, true);
  }

  private CompletableFuture<ClusterMetadata> startUpdate(
      UnaryOperator<ClusterMetadata> change, boolean isBatchable) {
    CompletableFuture<ClusterMetadata> result = new CompletableFuture<>();
    loop.execute(
        () -> new Update(change, isBatchable, result, loop.nowMs() + TOTAL_TIMEOUT_MS).start());
    return result;
  }

  /** Reads the newest version. The callers that arrive during one request share the next. */
  public CompletableFuture<ClusterMetadata> fetchMetadata() {
    CompletableFuture<ClusterMetadata> result = new CompletableFuture<>();
    loop.execute(
        () -> queueFetch(new Fetch(result, loop.nowMs() + TOTAL_TIMEOUT_MS, result::complete)));
    return result;
  }

  private void queueFetch(Fetch fetch) {
    fetches.add(fetch);
    if (!isFetching) {
      sendFetch();
    }
  }

  /** The request lasts until its last caller expires, since the first may be about to. */
  private void sendFetch() {
    // The response may miss a change that precedes a later caller.
    ArrayDeque<Fetch> callers = new ArrayDeque<>(fetches);
    fetches.clear();
    isFetching = !expireFetches(callers);
    if (isFetching) {
      new LeaderCall(
              localMetadata.get(),
              null,
              () -> expireFetches(callers),
              this::sendFetch,
              current -> {
                callers.forEach(caller -> caller.onResponse.accept(current));
                sendFetch();
              })
          .sendIfDue();
    }
  }

  /** Fails and removes the expired {@code callers}, and returns whether none remains. */
  private boolean expireFetches(ArrayDeque<Fetch> callers) {
    while (!callers.isEmpty() && loop.nowMs() >= callers.getFirst().deadlineMs) {
      callers.removeFirst().result.completeExceptionally(createTimeoutError(Status.RETRY));
    }
    return callers.isEmpty();
  }

  /**
   * A request that is resent to each new leader, and with a growing delay to the same one. The
   * first response counts, however late.
   */
  private final class LeaderCall {
    private final List<KnownCatalog> catalogs = new ArrayList<>();
    private final @Nullable Message encodedProposal;
    private final BooleanSupplier isExpired;
    private final Runnable onTimeout;
    private final Consumer<ClusterMetadata> onResponse;
    private final List<Cancellable> sends = new ArrayList<>();
    private Cancellable timer = () -> {};
    private int lastLeaderNodeId = ShardRouter.NO_LEADER;
    private long lastSendMs;
    private long resendDelayMs;

    LeaderCall(
        ClusterMetadata base,
        @Nullable ClusterMetadata proposal,
        BooleanSupplier isExpired,
        Runnable onTimeout,
        Consumer<ClusterMetadata> onResponse) {
      this.isExpired = isExpired;
      this.onTimeout = onTimeout;
      this.onResponse = onResponse;
      catalogs.add(codec.describeCatalog(base.catalog()));
      if (proposal == null) {
        encodedProposal = null;
      } else {
        catalogs.add(codec.describeCatalog(proposal.catalog()));
        encodedProposal = codec.encodeMetadata(proposal, List.of(catalogs.getFirst().digest()));
      }
    }

    void sendIfDue() {
      if (isExpired.getAsBoolean()) {
        sends.forEach(Cancellable::cancel);
        onTimeout.run();
        return;
      }
      int leaderNodeId = router.getLeaderNodeId(Endpoint.METADATA, ShardId.METADATA);
      if (leaderNodeId != ShardRouter.NO_LEADER
          && (leaderNodeId != lastLeaderNodeId || isResendDue())) {
        sendRequest(leaderNodeId);
      }
      lastLeaderNodeId = leaderNodeId;
      timer = loop.schedule(LEADER_POLL_INTERVAL_MS, this::sendIfDue);
    }

    private boolean isResendDue() {
      // The leader replicates the whole catalog with every proposal.
      int transferMs = encodedProposal == null ? 0 : catalogs.getLast().transferMs();
      return loop.nowMs() - lastSendMs
          >= loop.scaleTimeout(lastLeaderNodeId, resendDelayMs + transferMs);
    }

    private void sendRequest(int leaderNodeId) {
      lastSendMs = loop.nowMs();
      resendDelayMs =
          leaderNodeId == lastLeaderNodeId
              ? Math.min(2 * resendDelayMs, MAX_RESEND_DELAY_MS)
              : MIN_RESEND_DELAY_MS;
      sends.add(
          rpcClient.callUntilCancelled(
              leaderNodeId,
              Endpoint.METADATA.getAddress(ShardId.METADATA),
              writer ->
                  MetadataCodec.writeDigests(
                      catalogs, writer.writeOptional(encodedProposal, Message::encode)),
              TOTAL_TIMEOUT_MS,
              TOTAL_TIMEOUT_MS,
              this::acceptResponse));
    }

    private void acceptResponse(@Nullable ByteReader response) {
      if (response != null) {
        timer.cancel();
        sends.forEach(Cancellable::cancel);
        ClusterMetadata current = requireNonNull(MetadataCodec.decodeMetadata(response, catalogs));
        observer.accept(current);
        onResponse.accept(current);
      }
    }
  }

  private TwofoldException createTimeoutError(Status status) {
    String message = "no leader of the metadata shard answered";

    return new TwofoldException(status, new TransactionError(ErrorCode.UNAVAILABLE, message));
  }

  private final class Update {
    private final UnaryOperator<ClusterMetadata> change;
    private final CompletableFuture<ClusterMetadata> result;
    private final long deadlineMs;
    private final boolean isBatchable;
    private @Nullable ClusterMetadata fetched;
    private boolean isProposed;

    Update(
        UnaryOperator<ClusterMetadata> change,
        boolean isBatchable,
        CompletableFuture<ClusterMetadata> result,
        long deadlineMs) {
      this.change = change;
      this.isBatchable = isBatchable;
      this.result = result;
      this.deadlineMs = deadlineMs;
    }

    void start() {
      queueFetch(new Fetch(result, deadlineMs, this::onFetched));
    }

    private void onFetched(ClusterMetadata current) {
      ClusterMetadata proposal = createProposal(null, current);
      if (proposal != null) {
        fetched = current;
        proposers.add(this);
        if (proposers.size() == 1) {
          sendProposal(current, proposal);
        }
      }
    }

    /** Returns whether it has sent a proposal. Otherwise {@link #result} is complete. */
    private boolean resumeUpdate(ClusterMetadata previous) {
      ClusterMetadata own = requireNonNull(fetched);
      ClusterMetadata base = previous.version() > own.version() ? previous : own;
      ClusterMetadata proposal = createProposal(null, base);
      if (proposal != null) {
        sendProposal(base, proposal);
      }
      return proposal != null;
    }

    /** {@code changed} still has the version of {@code base}. */
    private void sendProposal(ClusterMetadata base, ClusterMetadata changed) {
      isProposed = true;
      List<Update> followers = new ArrayList<>();
      ClusterMetadata proposal =
          (isBatchable ? addFollowers(changed, followers) : changed).withNextVersion();
      new LeaderCall(
              base,
              proposal,
              MetadataClient.this::expireProposers,
              () -> {
                // The proposal may still apply, so no older version decides their results.
                followers.forEach(Update::expire);
                // The oldest may expire before any response, so the newest proposes next.
                proposers.removeFirst();
                if (!proposers.isEmpty()) {
                  proposers.addFirst(proposers.removeLast());
                }
                resumeNextProposer(base);
              },
              current -> {
                if (current.equals(proposal)) {
                  followers.forEach(follower -> follower.result.complete(current));
                }
                ClusterMetadata next = createProposal(proposal, current);
                if (next == null) {
                  proposers.removeFirst();
                  resumeNextProposer(current);
                } else {
                  sendProposal(current, next);
                }
              })
          .sendIfDue();
    }

    /** Applies the waiting changes too. One that fails or alters nothing keeps its own turn. */
    private ClusterMetadata addFollowers(ClusterMetadata changed, List<Update> followers) {
      ClusterMetadata batch = changed;
      for (Update other : proposers) {
        if (other.equals(this)
            || !other.isBatchable
            || other.result.isDone()
            || requireNonNull(other.fetched).version() > changed.version()) {
          continue;
        }
        try {
          ClusterMetadata next = other.change.apply(batch);
          if (!next.equals(batch)) {
            other.isProposed = true;
            followers.add(other);
            batch = next;
          }
        } catch (TwofoldException _) {
          // The error may rest on a change that is not committed yet.
        }
      }
      return batch;
    }

    private void expire() {
      result.completeExceptionally(createTimeoutError(isProposed ? Status.UNKNOWN : Status.RETRY));
    }

    /** Returns {@code current} with the change, or completes {@link #result} and returns null. */
    private @Nullable ClusterMetadata createProposal(
        @Nullable ClusterMetadata lastProposal, ClusterMetadata current) {
      if (result.isDone()) {
        return null;
      }
      ClusterMetadata changed;
      try {
        changed = current.equals(lastProposal) ? current : change.apply(current);
      } catch (TwofoldException e) {
        result.completeExceptionally(e);
        return null;
      }
      if (changed.equals(current)) {
        result.complete(current);
        return null;
      }
      return changed;
    }
  }

  private void resumeNextProposer(ClusterMetadata current) {
    while (!proposers.isEmpty() && !proposers.getFirst().resumeUpdate(current)) {
      proposers.removeFirst();
    }
  }

  /** Fails the expired {@link #proposers}, and returns whether the first is among them. */
  private boolean expireProposers() {
    for (Update update : proposers) {
      if (!update.result.isDone() && loop.nowMs() >= update.deadlineMs) {
        update.expire();
      }
    }
    Update first = proposers.getFirst();
    proposers.removeIf(update -> !update.equals(first) && update.result.isDone());
    return first.result.isDone();
  }
}
