package io.twofold.snapshot.cut;

import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.Feature;
import io.twofold.runtime.InternalLimit;
import io.twofold.runtime.Message;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Serves the {@code backup} command: opens its snapshot, and relays reads of the views. */
public final class BackupDriver {
  private static final long CALL_TIMEOUT_MS = 10_000;

  /** The time for a page while its replica renews the lease, or the link to it is saturated. */
  public static final long MAX_CALL_TIMEOUT_MS = 120_000;

  public static final InternalLimit LEASE_MS = new InternalLimit("backup_lease_ms", 60_000, 2_000);

  private final EventLoop loop;
  private final ViewClient client;
  private final CutScheduler scheduler;
  private final Supplier<String> historyId;
  private final Supplier<Optional<Salvage>> salvage;
  private final IntSupplier requiredVersion;

  /**
   * @param requiredVersion returns the cluster version that this node knows to be required. No node
   *     writes the formats of a version before every member requires it (R76).
   */
  public BackupDriver(
      EventLoop loop,
      ViewClient client,
      Supplier<String> historyId,
      CutScheduler scheduler,
      Supplier<Optional<Salvage>> salvage,
      IntSupplier requiredVersion) {
    this.loop = loop;
    this.client = client;
    this.scheduler = scheduler;
    this.historyId = historyId;
    this.salvage = salvage;
    this.requiredVersion = requiredVersion;
  }

  /** Answers an encoded {@link DriverRequest}. May be called from any thread. */
  public CompletableFuture<byte[]> handleRequest(byte[] encoded) {
    DriverRequest request;
    try {
      request = DriverRequest.decode(new ByteReader(encoded));
    } catch (DecodingException e) {
      return CompletableFuture.failedFuture(
          TwofoldException.invalid(ErrorCode.MALFORMED, "backup request: " + e.getMessage()));
    }
    return CompletableFuture.completedFuture(request).thenComposeAsync(this::dispatch, loop);
  }

  private CompletableFuture<byte[]> dispatch(DriverRequest request) {
    return switch (request) {
      case DriverRequest.TakeCut takeCut -> {
        requireReadableVersion(takeCut);
        yield scheduler
            .requestCut(new Lease(loop.random().nextLong(), loop.getLimit(LEASE_MS), true))
            .thenApply(cut -> encodeCut(cut, requireReadableVersion(takeCut)));
      }
      case DriverRequest.Call call ->
          relayCall(appendCallId(call), loop.nowMs() + MAX_CALL_TIMEOUT_MS)
              .thenApply(body -> new ShardResponse(null, body.array()))
              .exceptionally(BackupDriver::toFinalResponse)
              .thenApply(Message::toBytes);
      case DriverRequest.Broadcast broadcast -> {
        var _ = client.broadcastRequest(broadcast.views(), broadcast.request());
        yield CompletableFuture.completedFuture(new byte[0]);
      }
    };
  }

  /** Returns the required version, unless the sender would label its formats as earlier ones. */
  private int requireReadableVersion(DriverRequest.TakeCut request) {
    int version = requiredVersion.getAsInt();
    if (Feature.VERSIONED_BACKUPS.isEnabledAt(version) && request.maxClusterVersion() == 0) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "the cluster requires cluster version %d; run backup from the release of its nodes"
              .formatted(version));
    }
    return version;
  }

  private byte[] encodeCut(Cut cut, int clusterVersion) {
    ByteWriter writer = new ByteWriter();
    cut.encode(writer);
    return writer
        .writeString(historyId.get())
        .writeOptional(salvage.get().orElse(null), Salvage::encode)
        .writeVarint(clusterVersion)
        .toByteArray();
  }

  /** Appends a random id to a READ, by which its replica recognizes the resends of one call. */
  private DriverRequest.Call appendCallId(DriverRequest.Call call) {
    ShardRequest request = call.request();
    if (request.kind() != ShardRequest.Kind.READ) {
      return call;
    }
    byte[] body =
        ByteBuffer.allocate(request.body().length + Long.BYTES)
            .put(request.body())
            .putLong(loop.random().nextLong())
            .array();
    return new DriverRequest.Call(
        call.view(), new ShardRequest(request.kind(), request.cutId(), request.token(), body));
  }

  /** A READ that times out is resent while its replica answers, since the page may just be slow. */
  private CompletableFuture<ByteReader> relayCall(DriverRequest.Call call, long deadlineMs) {
    ShardRequest request = call.request();
    CompletableFuture<ByteReader> response =
        client.callView(
            call.view(),
            request,
            CALL_TIMEOUT_MS,
            deadlineMs - loop.nowMs(),
            ErrorCode.UNAVAILABLE);
    if (request.kind() != ShardRequest.Kind.READ) {
      return response;
    }
    CompletableFuture<Boolean> renewal =
        client.renewIfSlow(
            call.view(), request, response, CALL_TIMEOUT_MS / 2, CALL_TIMEOUT_MS / 2);
    return response.exceptionallyCompose(
        failure -> {
          if (!renewal.getNow(false)
              || !(failure.getCause() instanceof TwofoldException cause)
              || cause.getError().code() != ErrorCode.UNAVAILABLE) {
            return CompletableFuture.failedFuture(failure);
          }
          if (loop.nowMs() + CALL_TIMEOUT_MS < deadlineMs) {
            return relayCall(call, deadlineMs);
          }
          // The command repeats such a page once its other pages have arrived.
          throw ShardResponse.createError(
              ErrorCode.OVERLOADED,
              call.view().shard(),
              "its replica has not read a page within " + MAX_CALL_TIMEOUT_MS + " ms");
        });
  }

  /** Reports a lost view in the response, since the caller would resend a call that fails. */
  private static ShardResponse toFinalResponse(Throwable failure) {
    if (failure.getCause() instanceof TwofoldException cause
        && cause.getError().code() == ErrorCode.SNAPSHOT_LOST) {
      return ShardResponse.ofFailure(cause);
    }
    throw new CompletionException(failure.getCause());
  }
}
