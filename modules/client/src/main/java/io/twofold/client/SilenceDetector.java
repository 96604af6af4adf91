package io.twofold.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.stub.ClientCalls;
import io.twofold.api.v1.Proto;
import io.twofold.api.v1.TwofoldGrpc;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Tells a node that has stopped answering from a slow link: a call is cancelled once no byte has
 * arrived from its node for the timeout. A node that is still working on the call shows that it
 * runs by answering requests for its status. Thread-safe.
 */
final class SilenceDetector {
  private static final int CHECKS_PER_TIMEOUT = 4;

  /** The progress of an upload is not visible, so it gets the time that it takes at this rate. */
  private static final int MIN_UPLOAD_BYTES_PER_SECOND = 4 << 10;

  private final EventLoop loop;
  private final Duration timeout;
  private final Map<String, Long> receivedByteCounts = new ConcurrentHashMap<>();

  SilenceDetector(EventLoop loop, Duration timeout) {
    this.loop = loop;
    this.timeout = timeout;
  }

  /** Returns {@code options} with a tracer that counts the bytes of the response as they arrive. */
  CallOptions addTracer(CallOptions options, String address) {
    return options.withStreamTracerFactory(
        new ClientStreamTracer.Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(
              ClientStreamTracer.StreamInfo info, Metadata headers) {
            return new ClientStreamTracer() {
              @Override
              public void inboundWireSize(long byteCount) {
                receivedByteCounts.merge(address, byteCount, Long::sum);
              }
            };
          }
        });
  }

  /** Watches a call that has {@link #addTracer}'s options, until the result is cancelled. */
  Future<?> watchCall(ClientCall<?, ?> call, int requestBytes, Channel channel, String address) {
    long intervalNanos = Math.max(1, timeout.toNanos() / CHECKS_PER_TIMEOUT);
    long uploadNanos = TimeUnit.SECONDS.toNanos(requestBytes / MIN_UPLOAD_BYTES_PER_SECOND);
    Runnable check =
        new Runnable() {
          private long lastByteCount = receivedByteCounts.getOrDefault(address, 0L);
          private int silentCheckCount;

          @Override
          public void run() {
            long byteCount = receivedByteCounts.getOrDefault(address, 0L);
            silentCheckCount = byteCount == lastByteCount ? silentCheckCount + 1 : 0;
            lastByteCount = byteCount;
            if (silentCheckCount >= CHECKS_PER_TIMEOUT) {
              call.cancel("the node has sent nothing for " + timeout.toMillis() + " ms", null);
            } else if (silentCheckCount > 0) {
              requestStatus(channel, address);
            }
          }
        };
    return loop.scheduleWithFixedDelay(
        check, uploadNanos + intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
  }

  private void requestStatus(Channel channel, String address) {
    CallOptions options =
        CallOptions.DEFAULT.withDeadlineAfter(timeout.toNanos(), TimeUnit.NANOSECONDS);
    Future<?> unused =
        ClientCalls.futureUnaryCall(
            channel.newCall(TwofoldGrpc.getGetStatusMethod(), addTracer(options, address)),
            Proto.GetStatusRequest.getDefaultInstance());
  }
}
