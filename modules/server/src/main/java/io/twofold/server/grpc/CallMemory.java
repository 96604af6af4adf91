package io.twofold.server.grpc;

import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import io.grpc.Grpc;
import io.grpc.ServerStreamTracer;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.RequestMemory;
import io.twofold.server.access.SlowClientGuard;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries the {@link RequestMemory} of one call through gRPC's events, on its I/O thread. */
final class CallMemory extends ServerStreamTracer {
  static final Context.Key<CallMemory> CURRENT = Context.key("call memory");

  final RequestMemory reservation;
  final SlowClientGuard replyGuard;
  private final SlowClientGuard uploadGuard;
  private final ClientConnections connections;
  private @Nullable SocketAddress client;
  private long uploadedBytes;
  private LongConsumer uploadObserver = _ -> {};
  private boolean hasStarted;

  CallMemory(ClientConnections connections, MemoryPlan plan, ScheduledExecutorService ioThread) {
    this.connections = connections;
    this.reservation = new RequestMemory(plan);
    this.uploadGuard = new SlowClientGuard(reservation.upload(), ioThread, this::disconnect);
    this.replyGuard = new SlowClientGuard(reservation.reply(), ioThread, this::disconnect);
  }

  /** Returns the call's connection, unless another call uses it too. */
  @Nullable Channel findUnsharedConnection() {
    return connections.findUnshared(requireNonNull(client));
  }

  /** Reports the size of the partly received message as it grows, and 0 at its end. */
  void observeUpload(LongConsumer observer) {
    uploadObserver = observer;
  }

  /** Runs a unary request, which stays reserved until it ends, even if its client leaves. */
  <T> CompletableFuture<T> runRequest(Supplier<CompletableFuture<T>> starter) {
    hasStarted = true;
    return CompletableFuture.completedFuture(starter)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> reservation.request().close());
  }

  @Override
  public Context filterContext(Context context) {
    return context.withValue(CURRENT, this);
  }

  @Override
  public void serverCallStarted(ServerStreamTracer.ServerCallInfo<?, ?> call) {
    client = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    connections.addCall(requireNonNull(client));
  }

  @Override
  public void inboundWireSize(long byteCount) {
    uploadedBytes += byteCount;
    uploadObserver.accept(uploadedBytes);
    if (!reservation
        .upload()
        .tryGrowTo(uploadedBytes, ByteBudget.Priority.ofAdmittedSize(uploadedBytes))) {
      reservation.upload().close();
      disconnect();
    } else if (uploadedBytes > ByteBudget.SMALL_BUFFER_BYTES) {
      uploadGuard.awaitClient();
    }
  }

  @Override
  public void inboundMessageRead(int sequenceNumber, long wireSize, long uncompressedSize) {
    reservation.upload().release(uploadedBytes);
    uploadGuard.stopWaiting();
    uploadedBytes = 0;
    uploadObserver.accept(0);
  }

  @Override
  public void streamClosed(io.grpc.Status status) {
    uploadGuard.stopWaiting();
    replyGuard.stopWaiting();
    reservation.upload().close();
    reservation.reply().close();
    if (!hasStarted) {
      reservation.request().close();
    }
    if (client != null) {
      connections.removeCall(client);
    }
    uploadObserver.accept(0);
  }

  /** Closes the call's connection, which alone frees its unsent messages. */
  void disconnect() {
    connections.disconnect(client);
  }
}
