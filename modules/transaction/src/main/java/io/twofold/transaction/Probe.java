package io.twofold.transaction;

import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read that a constraint requires before a write commits (R160). The written shard reports it,
 * and the coordinator sends it to shards of the same role.
 *
 * @param operationIndex the write in the running step, or {@link TransactionError#NO_OPERATION}
 * @param routingKey the hashed bytes that select its only shard, or null for all shards
 * @param command has no result, and is rejected if the constraint is violated
 */
public record Probe(int operationIndex, byte @Nullable [] routingKey, byte[] command) {
  /**
   * The probes of one shard, whose commands need {@code catalogVersion}.
   *
   * @param orderingLock takes an exclusive lock that is equal for all claims of one of the values
   *     (R167). It has a {@link #routingKey}.
   */
  public record Report(long catalogVersion, List<Probe> probes, @Nullable Probe orderingLock) {}

  /** Returns the result of a command that {@link BoundOperation#requestProbes} has named. */
  public static byte[] encodeReport(long catalogVersion, List<Probe> probes) {
    return encodeReport(catalogVersion, probes, null);
  }

  /** Like the other {@code encodeReport}, with a {@link Report#orderingLock}. */
  public static byte[] encodeReport(
      long catalogVersion, List<Probe> probes, @Nullable Probe orderingLock) {
    return probes.isEmpty()
        ? CommandResults.EMPTY
        : new ByteWriter()
            .writeVarint(catalogVersion)
            .writeList(probes, Probe::encode)
            .writeOptional(orderingLock, Probe::encode)
            .toByteArray();
  }

  public static Report decodeReport(byte[] result) {
    ByteReader reader = new ByteReader(result);
    return new Report(
        reader.readVarint(), reader.readList(Probe::decode), reader.readOptional(Probe::decode));
  }

  private void encode(ByteWriter writer) {
    writer.writeSignedVarint(operationIndex);
    writer.writeOptional(routingKey, (key, output) -> output.writeBytes(key));
    writer.writeBytes(command);
  }

  private static Probe decode(ByteReader reader) {
    return new Probe(
        (int) reader.readSignedVarint(),
        reader.readOptional(input -> input.readBytes()),
        reader.readBytes());
  }
}
