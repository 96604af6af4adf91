package io.twofold.transaction;

import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import java.util.List;
import java.util.function.Consumer;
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
  /** Encodes the probes of one shard as they are listed, so that it keeps no object for each. */
  public static final class ReportWriter {
    private final ByteWriter probes = new ByteWriter();
    private int probeCount;

    public void addProbe(Probe probe) {
      probe.encode(probes);
      probeCount++;
    }

    public int getByteCount() {
      return probes.size();
    }

    /**
     * Returns the result of a command that {@link BoundOperation#requestProbes} has named.
     *
     * @param catalogVersion what the commands need
     * @param orderingLock takes an exclusive lock that is equal for all claims of one of the values
     *     (R167). It has a {@link #routingKey}.
     */
    public byte[] encodeReport(long catalogVersion, @Nullable Probe orderingLock) {
      return probeCount == 0
          ? CommandResults.EMPTY
          : new ByteWriter(probes.size() + 64)
              .writeVarint(catalogVersion)
              .writeVarint(probeCount)
              .writeRaw(probes)
              .writeOptional(orderingLock, Probe::encode)
              .toByteArray();
    }
  }

  /** Like the other {@code encodeReport}, without an ordering lock. */
  public static byte[] encodeReport(long catalogVersion, List<Probe> probes) {
    return encodeReport(catalogVersion, probes, null);
  }

  /** Like {@link ReportWriter#encodeReport}, for probes that are listed already. */
  public static byte[] encodeReport(
      long catalogVersion, List<Probe> probes, @Nullable Probe orderingLock) {
    ReportWriter writer = new ReportWriter();
    probes.forEach(writer::addProbe);
    return writer.encodeReport(catalogVersion, orderingLock);
  }

  public static long decodeCatalogVersion(byte[] report) {
    return new ByteReader(report).readVarint();
  }

  /** Passes each probe of {@code report} to {@code action}, and returns its ordering lock. */
  public static @Nullable Probe decodeReport(byte[] report, Consumer<Probe> action) {
    ByteReader reader = new ByteReader(report);
    reader.readVarint();
    for (int remaining = reader.readVarintAsInt(); remaining > 0; remaining--) {
      action.accept(decode(reader));
    }
    return reader.readOptional(Probe::decode);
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
