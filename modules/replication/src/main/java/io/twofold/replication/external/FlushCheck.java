package io.twofold.replication.external;

import io.twofold.replication.Endpoint;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.runtime.RpcServer;
import java.util.function.Function;
import java.util.function.LongSupplier;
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
      ReplicatedStore store,
      LongSupplier minFence,
      Function<FlushCheck, @Nullable String> findProblem) {
    RpcServer.register(
        store.loop(),
        Endpoint.FLUSH_CHECK.getAddress(store.shard()),
        (request, responder) -> {
          String problem =
              findProblem.apply(new FlushCheck(request.readVarintAsInt(), request.readVarint()));
          Answer answer = new Answer(problem, minFence.getAsLong());
          store.confirmLeadership(() -> responder.accept(answer));
        });
  }

  /**
   * Unless there is a {@code problem}, a database at {@code minFence} or later has every commit.
   */
  public record Answer(@Nullable String problem, long minFence) implements Message {
    public static Answer decode(ByteReader reader) {
      return new Answer(reader.readOptional(ByteReader::readString), reader.readVarint());
    }

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeOptional(problem, (text, output) -> output.writeString(text))
          .writeVarint(minFence);
    }
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeVarint(storeId).writeVarint(catalogVersion);
  }
}
