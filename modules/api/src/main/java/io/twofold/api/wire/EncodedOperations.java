package io.twofold.api.wire;

import io.twofold.model.Operation;
import java.io.IOException;
import java.util.AbstractList;
import java.util.Iterator;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Operations that stay in their wire bytes, since their objects take ten times the memory. Each
 * access decodes one anew. Thread-safe.
 */
final class EncodedOperations extends AbstractList<Operation> {
  private final byte[] bytes;
  private final int[] offsets;

  /** {@code offsets} are those of each operation's tag. */
  EncodedOperations(byte[] bytes, int[] offsets) {
    this.bytes = bytes;
    this.offsets = offsets;
  }

  int getByteCount() {
    return bytes.length;
  }

  @Override
  public int size() {
    return offsets.length;
  }

  @Override
  public Operation get(int index) {
    return createDecoder().apply(offsets[index]);
  }

  @Override
  public Iterator<Operation> iterator() {
    return IntStream.of(offsets).mapToObj(createDecoder()).iterator();
  }

  private IntFunction<Operation> createDecoder() {
    WireReader reader = new WireReader().wrap(bytes, 0, bytes.length);
    OperationReader operationReader = new OperationReader(reader);
    return offset -> {
      try {
        reader.seek(offset);
        reader.nextField();
        return operationReader.read().toOperation();
      } catch (IOException e) {
        throw WireReader.malformed(e);
      }
    };
  }
}
