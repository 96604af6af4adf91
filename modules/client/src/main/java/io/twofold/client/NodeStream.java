package io.twofold.client;

import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.twofold.api.Batcher;
import io.twofold.api.GrpcErrors;
import io.twofold.api.v1.Proto;
import io.twofold.api.wire.StreamWire;
import io.twofold.api.wire.WireWriter;
import io.twofold.model.Reply;
import io.twofold.model.TwofoldException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One connection to one node, from its first ping until it fails. Confined to its dispatcher's
 * thread.
 *
 * <p>A paused node causes no TCP error, so silence while requests are in flight counts as failure.
 * Silence is counted in ticks, not in time, so that a pause of this process is not taken for one of
 * the node.
 */
final class NodeStream {
  static final int TICK_MS = 50;
  private static final int PING_TICKS = 2;
  static final int CONNECT_TICKS = 5000 / TICK_MS;

  /** A ping queues behind earlier requests. This allows for their upload at 5 MiB/s. */
  private static final int UPLOAD_BYTES_PER_TICK = 256 << 10;

  interface Listener {
    void onReply(Call call, Reply reply, long nowNanos);

    /** The stream became ready, or its node's leadership changed. */
    void onRoutingChange();

    void onFailure(NodeStream stream, TwofoldException cause, List<Call> unansweredCalls);
  }

  private final String address;
  private final EventLoop loop;
  private final Listener listener;
  private final ManagedChannel channel;
  private final StreamObserver<InputStream> sender;
  private final CallTable calls = new CallTable();
  private final WireWriter batch = new WireWriter(1024);
  private long earliestDeadlineNanos = System.nanoTime();
  private int silentTicks;
  private int largestInFlightBytes;
  private final Map<Integer, Long> claimNanosByShard = new HashMap<>();
  private boolean isReady;
  private boolean isClosed;

  NodeStream(String address, EventLoop loop, ClientOptions clientOptions, Listener listener) {
    this.address = address;
    this.loop = loop;
    this.listener = listener;
    channel = Channels.open(address, loop, clientOptions);
    CallOptions options = CallOptions.DEFAULT.withStreamTracerFactory(new ProgressTracerFactory());
    sender =
        ClientCalls.asyncBidiStreamingCall(
            channel.newCall(StreamWire.CLIENT_METHOD, options), new Receiver());
    sendPing();
  }

  String getAddress() {
    return address;
  }

  /** Returns whether the node has answered the first ping and has not failed since. */
  boolean isReady() {
    return isReady && !isClosed;
  }

  boolean isIdle() {
    return calls.isEmpty();
  }

  Set<Integer> getLedShards() {
    return claimNanosByShard.keySet();
  }

  /** Compares the times at which two nodes began to say that they lead a shard. */
  boolean hasNewerClaim(int shardIndex, NodeStream other) {
    return requireNonNull(claimNanosByShard.get(shardIndex))
            - requireNonNull(other.claimNanosByShard.get(shardIndex))
        > 0;
  }

  void add(Call call, long nowNanos) {
    recordInFlight(call);
    StreamWire.addRequest(batch, calls.add(call), call.encodeForSend(nowNanos));
    if (batch.size() >= Batcher.TARGET_MESSAGE_BYTES) {
      flush();
    }
  }

  /** Sends the batch, and returns whether there was one. */
  boolean flush() {
    if (batch.size() == 0 || isClosed) {
      return false;
    }
    batch.sendTo(sender);
    return true;
  }

  /** Removes and returns the calls whose deadline has passed. */
  List<Call> removeExpiredCalls(long nowNanos) {
    if (nowNanos - earliestDeadlineNanos < 0 && largestInFlightBytes < UPLOAD_BYTES_PER_TICK) {
      return List.of();
    }
    earliestDeadlineNanos = nowNanos + TimeUnit.HOURS.toNanos(1);
    largestInFlightBytes = 0;
    return calls.removeIf(
        call -> {
          boolean isExpired = nowNanos - call.deadlineNanos >= 0;
          if (!isExpired) {
            recordInFlight(call);
          }
          return isExpired;
        });
  }

  /** Runs every tick. Fails the stream if it is ready and silent for over {@code silenceTicks}. */
  void checkLiveness(int silenceTicks) {
    if (isReady && calls.isEmpty() && silentTicks < PING_TICKS) {
      silentTicks = 0;
      return;
    }
    int allowedTicks =
        (isReady ? silenceTicks : CONNECT_TICKS) + largestInFlightBytes / UPLOAD_BYTES_PER_TICK;
    if (++silentTicks > allowedTicks) {
      fail(
          TwofoldException.unavailable(
              address + " was silent for " + allowedTicks * TICK_MS + " ms"));
    } else if (isReady && silentTicks == PING_TICKS) {
      sendPing();
    }
  }

  /** Closes the connection and reports the unanswered calls. */
  void fail(TwofoldException cause) {
    if (!isClosed) {
      isClosed = true;
      channel.shutdownNow();
      listener.onFailure(this, cause, calls.removeIf(call -> true));
    }
  }

  /** Widens the bounds that let most ticks skip the scan of the calls in flight. */
  private void recordInFlight(Call call) {
    largestInFlightBytes = Math.max(largestInFlightBytes, call.encodedRequest.length);
    if (call.deadlineNanos - earliestDeadlineNanos < 0) {
      earliestDeadlineNanos = call.deadlineNanos;
    }
  }

  private void sendPing() {
    new WireWriter(0).sendTo(sender);
  }

  private final class Receiver implements StreamObserver<byte[]>, StreamWire.ReplyVisitor {
    private final List<Call> answeredCalls = new ArrayList<>();
    private final List<Reply> answers = new ArrayList<>();
    private long batchArrivalNanos;

    @Override
    public void onNext(byte[] replies) {
      if (loop.inEventLoop()) {
        // The answer to a ping has no bytes, so the progress tracer does not see it.
        silentTicks = 0;
        batchArrivalNanos = System.nanoTime();
        try {
          StreamWire.visitReplies(replies, this);
        } finally {
          deliverAnswers();
        }
      } else {
        loop.execute(() -> onNext(replies));
      }
    }

    @Override
    public void onReply(long tag, Reply reply) {
      Call call = calls.takeAnswered(Math.toIntExact(tag));
      if (call != null) {
        answeredCalls.add(call);
        answers.add(reply);
      }
    }

    private void deliverAnswers() {
      Call.preload(answeredCalls);
      for (int i = 0; i < answers.size(); i++) {
        listener.onReply(answeredCalls.get(i), answers.get(i), batchArrivalNanos);
      }
      answeredCalls.clear();
      answers.clear();
    }

    @Override
    public void onLeadership(Proto.Leadership leadership) {
      isReady = true;
      List<Integer> ledShards = leadership.getCoordinatorShardsList();
      claimNanosByShard.keySet().retainAll(ledShards);
      ledShards.forEach(shardIndex -> claimNanosByShard.putIfAbsent(shardIndex, batchArrivalNanos));
      listener.onRoutingChange();
    }

    @Override
    public void onError(Throwable failure) {
      if (!loop.isShuttingDown()) {
        loop.execute(() -> fail(GrpcErrors.fromGrpc(failure, address)));
      }
    }

    @Override
    public void onCompleted() {
      onError(
          io.grpc.Status.UNAVAILABLE.withDescription("the node ended the stream").asException());
    }
  }

  /** Counts any received bytes as a sign of life, since a large reply can outlast the timeout. */
  private final class ProgressTracerFactory extends ClientStreamTracer.Factory {
    @Override
    public ClientStreamTracer newClientStreamTracer(
        ClientStreamTracer.StreamInfo info, Metadata headers) {
      return new ClientStreamTracer() {
        @Override
        public void inboundWireSize(long bytes) {
          if (bytes > 0) {
            silentTicks = 0;
          }
        }
      };
    }
  }
}
