package io.twofold.runtime;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Pairs requests with responses from an {@link RpcServer}. Runs on one loop and never resends. */
public final class RpcClient {
  private final class Call implements Runnable {
    private final long id;
    private final int nodeId;
    private final long timeoutMs;
    private final long maxTimeoutMs;
    private final Consumer<@Nullable ByteReader> callback;
    private long scheduledMs;
    private Cancellable timeout;
    private boolean acceptsLateResponse;

    Call(
        long id,
        int nodeId,
        long timeoutMs,
        long maxTimeoutMs,
        Consumer<@Nullable ByteReader> callback) {
      this.id = id;
      this.nodeId = nodeId;
      this.timeoutMs = timeoutMs;
      this.maxTimeoutMs = maxTimeoutMs;
      this.callback = callback;
      scheduledMs = timeoutMs;
      timeout = loop.schedule(timeoutMs, this);
    }

    /** Extends the timeout that has just expired, or ends the call. */
    @Override
    public void run() {
      long limitMs = Math.min(maxTimeoutMs, loop.scaleTimeout(nodeId, timeoutMs));
      long extensionMs = Math.min(timeoutMs, limitMs - scheduledMs);
      if (extensionMs > 0) {
        scheduledMs += extensionMs;
        timeout = loop.schedule(extensionMs, this);
      } else if (acceptsLateResponse) {
        callback.accept(null);
      } else {
        complete(id, null);
      }
    }
  }

  private final EventLoop loop;
  private final int responseAddress;
  private final IntConsumer lateResponseListener;
  private final Long2ObjectOpenHashMap<Call> calls = new Long2ObjectOpenHashMap<>();
  private long nextCallId;

  public RpcClient(EventLoop loop, int responseAddress) {
    this(loop, responseAddress, _ -> {});
  }

  /** {@code lateResponseListener} gets the sender's node id of each response to an ended call. */
  public RpcClient(EventLoop loop, int responseAddress, IntConsumer lateResponseListener) {
    this.loop = loop;
    this.lateResponseListener = lateResponseListener;
    this.responseAddress = responseAddress;
    // A random start keeps a response to an earlier client at this address from matching.
    this.nextCallId = loop.random().nextLong();
    loop.register(responseAddress, this::onResponse);
  }

  /** Sends a request. {@code callback} runs once, with null after {@code timeoutMs}. */
  public void call(
      int nodeId,
      int address,
      Message request,
      long timeoutMs,
      Consumer<@Nullable ByteReader> callback) {
    call(nodeId, address, request, timeoutMs, timeoutMs, callback);
  }

  /**
   * Sends a request that may be large, or have a large response. The timeout is {@linkplain
   * EventLoop#scaleTimeout extended} up to {@code maxTimeoutMs} while the link is saturated.
   */
  public void call(
      int nodeId,
      int address,
      Message request,
      long timeoutMs,
      long maxTimeoutMs,
      Consumer<@Nullable ByteReader> callback) {
    long callId = nextCallId++;
    calls.put(callId, new Call(callId, nodeId, timeoutMs, maxTimeoutMs, callback));
    loop.send(
        nodeId,
        address,
        writer -> request.encode(writer.writeVarint(responseAddress).writeLong(callId)));
  }

  /** Like {@link #call}. Cancelling the call frees {@code callback} without running it. */
  public Cancellable startCall(
      int nodeId,
      int address,
      Message request,
      long timeoutMs,
      Consumer<@Nullable ByteReader> callback) {
    long callId = nextCallId;
    call(nodeId, address, request, timeoutMs, callback);
    return () -> removeCall(callId);
  }

  /**
   * Like {@link #call}, but {@code callback} also gets a response that follows the timeout, until
   * the call is cancelled.
   */
  public Cancellable callUntilCancelled(
      int nodeId,
      int address,
      Message request,
      long timeoutMs,
      long maxTimeoutMs,
      Consumer<@Nullable ByteReader> callback) {
    long callId = nextCallId;
    call(nodeId, address, request, timeoutMs, maxTimeoutMs, callback);
    calls.get(callId).acceptsLateResponse = true;
    return () -> removeCall(callId);
  }

  private void onResponse(int senderNodeId, ByteReader reader) {
    if (!complete(reader.readLong(), reader)) {
      lateResponseListener.accept(senderNodeId);
    }
  }

  /** Returns false if the call had ended already. */
  private boolean complete(long callId, @Nullable ByteReader response) {
    Call call = removeCall(callId);
    if (call != null) {
      call.callback.accept(response);
    }
    return call != null;
  }

  private @Nullable Call removeCall(long callId) {
    Call call = calls.remove(callId);
    if (call != null) {
      call.timeout.cancel();
    }
    return call;
  }
}
