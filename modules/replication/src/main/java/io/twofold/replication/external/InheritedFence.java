package io.twofold.replication.external;

import io.twofold.model.ShardId;
import io.twofold.replication.ReplicatedStore;
import io.twofold.replication.Seal;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The fence that {@code parent} had confirmed at the seal of a split, with nothing left to flush. A
 * database in which {@code parent} has reached it holds the child's whole first state, so only such
 * a database gives the child this fence (R92).
 */
public record InheritedFence(ShardId parent, long fence) implements Message {
  private static final byte[] KEY = {Seal.KEYSPACE, 2};
  private static final int FORMAT_VERSION = 1;

  /** Logs the record of a child that still has the fence range of {@code parent}. */
  public static void logInChild(
      ReplicatedStore child, ShardId parent, FenceAccess fences, Runnable onWritten) {
    child.get(
        fences.getLogKey(),
        logged -> {
          child.put(
              KEY,
              new InheritedFence(parent, logged == null ? 0 : fences.decodeMinFence(logged))
                  .toBytes());
          onWritten.run();
        });
  }

  /** Reads a shard's record, which is null unless a split has made the shard. */
  public static void loadFrom(ReplicatedStore store, Consumer<@Nullable InheritedFence> callback) {
    store.get(
        KEY, stored -> callback.accept(stored == null ? null : decode(new ByteReader(stored))));
  }

  private static InheritedFence decode(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new DecodingException(
          "an inherited fence has format version "
              + formatVersion
              + ", expected "
              + FORMAT_VERSION);
    }
    return new InheritedFence(ShardId.fromCode(reader.readVarintAsInt()), reader.readVarint());
  }

  @Override
  public void encode(ByteWriter writer) {
    writer.writeByte(FORMAT_VERSION).writeVarint(parent.code()).writeVarint(fence);
  }
}
