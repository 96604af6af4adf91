package io.twofold.replication.external;

import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Asks a shard's leader whether its database has every commit of a table or collection (R51).
 *
 * @param catalogVersion the version from which writes are refused, which the leader must have
 */
public record FlushCheck(int storeId, long catalogVersion) implements Message {
  /**
   * Answers the checks of {@code store}'s shard. {@code findProblem} returns null if all is
   * flushed.
   */
  public static void registerHandler(
      ReplicatedStore store, Function<FlushCheck, @Nullable String> findProblem) {
    RpcServer.register(
        store.loop(),
        Endpoint.FLUSH_CHECK.getAddress(store.shard()),
        (request, responder) -> {
          String problem =
              findProblem.apply(new FlushCheck(request.readVarintAsInt(), request.readVarint()));
          store.confirmLeadership(
              () ->
                  responder.accept(
                      writer ->
                          writer.writeOptional(
                              problem, (text, output) -> output.writeString(text))));
        });
  }

  public static @Nullable String decodeProblem(ByteReader response) {
    return response.readOptional(ByteReader::readString);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarint(storeId).writeVarint(catalogVersion);
  }
}
