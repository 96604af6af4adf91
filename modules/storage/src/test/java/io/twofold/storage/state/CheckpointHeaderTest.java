package io.twofold.storage.state;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.storage.Checkpoint;
import io.twofold.storage.KeyRange;
import io.twofold.storage.Page;
import io.twofold.storage.ScanOrder;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CheckpointHeaderTest {
  @Test
  void refusesAnUnknownFormatVersion() {
    byte[] header = new CheckpointHeader(new byte[0], new BitSet(), List.of()).encode();
    header[0] = 99;
    Checkpoint checkpoint =
        new Checkpoint() {
          @Override
          public List<byte[]> getAll(List<byte[]> keys) {
            return List.of(header);
          }

          @Override
          public Page scan(KeyRange range, ScanOrder order, int maxCount, int maxBytes) {
            throw new AssertionError("the header is a single key");
          }

          @Override
          public void close() {}
        };
    assertThatThrownBy(() -> CheckpointHeader.read(checkpoint))
        .hasMessageContaining("format version 99");
  }
}
