package io.twofold.coordinator.gateway;

import io.twofold.api.Requests;
import io.twofold.api.wire.RequestWire;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.TransactionService;
import io.twofold.model.TwofoldException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node's {@link TransactionService}, which takes requests as wire bytes. Thread-safe. */
public interface CallService extends TransactionService {
  /**
   * Runs a call, which gets a reply even if its request is malformed. A one-shot transaction may
   * stay in {@code batch}, which the caller must then pass to {@link #submitBatch}.
   */
  void start(ClientCall call, CallBatch batch);

  /** Empties {@code batch}. Under load its calls wait for a tick, unless {@code skipsTick}. */
  void submitBatch(CallBatch batch, boolean skipsTick);

  /** Runs a call that arrives alone. */
  default void start(ClientCall call) {
    CallBatch batch = new CallBatch();
    start(call, batch);
    submitBatch(batch, false);
  }

  /** Returns the longest period of ticks, or 0 if no transaction waits for one. */
  int getMaxTickMs();

  /** Returns whether a new transaction would only join a long queue, so that it had better wait. */
  boolean isSaturated();

  /** Returns the cluster version that this node has learned. */
  int getClusterVersion();

  /** Returns the indexes of the coordinator shards that this node leads, in ascending order. */
  List<Integer> listLedShardIndexes();

  @Override
  default CompletableFuture<Reply> submit(Request request) {
    return submit(request, false);
  }

  /** See {@link ClientCall#markBatched}. */
  default CompletableFuture<Reply> submit(Request request, boolean isBatched) {
    byte[] encodedRequest;
    try {
      encodedRequest = RequestWire.encode(request);
    } catch (TwofoldException e) {
      return CompletableFuture.completedFuture(
          Reply.ofError(Requests.getId(request), e.getStatus(), e.getError()));
    }
    CompletableFuture<Reply> future = new CompletableFuture<>();
    ClientCall call = ClientCall.of(encodedRequest, future::complete);
    if (isBatched) {
      call.markBatched();
    }
    if (request instanceof Request.Begin begin && begin.isPreemptible()) {
      call.markPreemptible();
    }
    start(call);
    return future;
  }
}
