package io.twofold.server.grpc;

import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import io.grpc.Grpc;
import io.grpc.ServerStreamTracer;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.twofold.runtime.ByteBudget;
import io.twofold.server.access.ClientBuffer;
import java.net.SocketAddress;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The buffers of one call: the message that is arriving, and the replies that are not yet sent. */
final class CallMemory extends ServerStreamTracer {
  static final Context.Key<ClientBuffer> REPLY_BUFFER = Context.key("reply buffer");
  static final Context.Key<CallMemory> CURRENT = Context.key("call memory");

  private final ClientConnections connections;
  private final ClientBuffer uploadBuffer;
  private final ClientBuffer replyBuffer;
  private @Nullable SocketAddress client;
  private long uploadedBytes;
  private LongConsumer uploadObserver = _ -> {};

  CallMemory(
      ClientConnections connections,
      ByteBudget uploads,
      ByteBudget replies,
      ScheduledExecutorService ioThread) {
    this.connections = connections;
    this.uploadBuffer = new ClientBuffer(uploads, ioThread, this::disconnect);
    this.replyBuffer = new ClientBuffer(replies, ioThread, this::disconnect);
  }

  /** Returns the call's connection, unless another call uses it too. */
  @Nullable Channel findUnsharedConnection() {
    return connections.findUnshared(requireNonNull(client));
  }

  /** Reports the size of the partly received message as it grows, and 0 at its end. */
  void observeUpload(LongConsumer observer) {
    uploadObserver = observer;
  }

  @Override
  public Context filterContext(Context context) {
    return context.withValues(REPLY_BUFFER, replyBuffer, CURRENT, this);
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
    if (!uploadBuffer.tryGrowTo(uploadedBytes, ByteBudget.Priority.ofSize(uploadedBytes))) {
      uploadBuffer.close();
      disconnect();
    } else if (uploadedBytes > ByteBudget.SMALL_BUFFER_BYTES) {
      uploadBuffer.awaitClient();
    }
  }

  @Override
  public void inboundMessageRead(int sequenceNumber, long wireSize, long uncompressedSize) {
    uploadBuffer.release(uploadedBytes);
    uploadedBytes = 0;
    uploadObserver.accept(0);
  }

  @Override
  public void streamClosed(io.grpc.Status status) {
    uploadBuffer.close();
    replyBuffer.close();
    if (client != null) {
      connections.removeCall(client);
    }
    uploadObserver.accept(0);
  }

  private void disconnect() {
    connections.disconnect(client);
  }
}
