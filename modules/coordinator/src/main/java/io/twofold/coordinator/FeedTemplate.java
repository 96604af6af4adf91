package io.twofold.coordinator;

import static java.util.Objects.requireNonNull;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Invariants;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * The {@link Work#feedWrites} of a request with computed writes, which their participants report as
 * results (R101). It has a marker, the other writes, and the operation index and offset of each
 * gap.
 */
public final class FeedTemplate {
  /** No protobuf message starts with it, since no field has the number 0. */
  private static final byte MARKER = 1;

  private FeedTemplate() {}

  /** Encodes a template, given an operation index and an offset in {@code writes} for each gap. */
  public static byte[] encodeTemplate(IntList gaps, byte[] writes) {
    ByteWriter writer = new ByteWriter().writeByte(MARKER).writeBytes(writes);
    for (int index = 0; index < gaps.size(); index++) {
      writer.writeVarint(gaps.getInt(index));
    }
    return writer.toByteArray();
  }

  static boolean isTemplate(byte[] feedWrites) {
    return feedWrites.length > 0 && feedWrites[0] == MARKER;
  }

  /** Moves the results of a step's computed writes into the gaps of its {@code feedWrites}. */
  static StepOutput fillGaps(byte[] feedWrites, List<ShardResult> results) {
    if (!isTemplate(feedWrites)) {
      return new StepOutput(results, feedWrites);
    }
    Int2ObjectOpenHashMap<byte[]> resultsByIndex = new Int2ObjectOpenHashMap<>(results.size());
    results.forEach(result -> resultsByIndex.put(result.operationIndex(), result.bytes()));
    ByteReader template = new ByteReader(feedWrites, 1, feedWrites.length - 1);
    byte[] writes = template.readBytes();
    ByteWriter filled = new ByteWriter();
    int copiedBytes = 0;
    while (template.hasRemaining()) {
      byte[] computedWrite = resultsByIndex.remove(template.readVarintAsInt());
      Invariants.check(computedWrite != null, "a participant reports each computed write (R101)");
      int offset = template.readVarintAsInt();
      filled
          .writeRaw(writes, copiedBytes, offset - copiedBytes)
          .writeRaw(requireNonNull(computedWrite));
      copiedBytes = offset;
    }
    return new StepOutput(
        results.stream()
            .filter(result -> resultsByIndex.containsKey(result.operationIndex()))
            .toList(),
        filled.writeRaw(writes, copiedBytes, writes.length - copiedBytes).toByteArray());
  }
}
