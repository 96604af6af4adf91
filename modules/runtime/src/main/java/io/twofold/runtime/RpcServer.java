package io.twofold.runtime;

import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Answers the requests of {@link RpcClient}s. */
public interface RpcServer {
  /** Handles a request, which may be a duplicate. {@code responder} is called on the same loop. */
  void onRequest(ByteReader request, Consumer<Message> responder);

  static Cancellable register(EventLoop loop, int address, RpcServer server) {
    return registerFiltered(loop, address, _ -> true, server);
  }

  /** Like {@link #register}, but ignores the network's copies of a request. */
  static Cancellable registerWithoutDuplicates(EventLoop loop, int address, RpcServer server) {
    return registerFiltered(loop, address, new ReceivedCalls()::tryAddCall, server);
  }

  private static Cancellable registerFiltered(
      EventLoop loop, int address, LongPredicate acceptsCall, RpcServer server) {
    return loop.register(
        address,
        (senderNodeId, reader) -> {
          int responseAddress = reader.readVarintAsInt();
          long callId = reader.readLong();
          if (!acceptsCall.test(callId)) {
            return;
          }
          server.onRequest(
              reader,
              response ->
                  loop.send(
                      senderNodeId,
                      responseAddress,
                      writer -> response.encode(writer.writeLong(callId))));
        });
  }
}
