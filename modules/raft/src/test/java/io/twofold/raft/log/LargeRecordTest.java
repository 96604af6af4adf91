package io.twofold.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Checksums;
import io.twofold.runtime.DecodingException;
import io.twofold.simulation.CrashMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Entries above {@link LogRecord#MAX_COPIED_BYTES}. */
class LargeRecordTest {
  private static final int PAYLOAD_BYTES = LogRecord.MAX_COPIED_BYTES + 1;

  @Test
  void frameSharesLargePayloadsAndHasTheEncodingOfCopiedOnes() {
    Frame frame = new Frame();
    ByteWriter expected = new ByteWriter().writeRaw(new byte[FrameHeader.SIZE]);
    for (int size : new int[] {PAYLOAD_BYTES, PAYLOAD_BYTES, 10, PAYLOAD_BYTES}) {
      LogRecord logRecord =
          new LogRecord.Append(
              1, new LogEntry(2, 3, 0, LogFixture.createPayload(expected.size(), size)));
      frame.addRecord(logRecord);
      logRecord.encode(expected);
    }
    int bodyLength = expected.size() - FrameHeader.SIZE;
    int bodyCrc = Checksums.computeCrc(expected.array(), FrameHeader.SIZE, bodyLength);
    new FrameHeader(4, 5, 6, bodyLength, bodyCrc).writeTo(expected.array());

    frame.writeHeader(4, 5, 6);

    ByteBuffer actual = ByteBuffer.allocate(frame.getByteCount());
    frame.listParts().forEach(actual::put);
    assertThat(Arrays.mismatch(actual.array(), expected.toByteArray())).isEqualTo(-1);
    assertThat(frame.listParts().getFirst().capacity()).isLessThan(1 << 10);
  }

  @Test
  void entriesAroundTheThresholdSurviveAPowerLoss() {
    LogFixture fixture = new LogFixture(1);
    int[] sizes = {PAYLOAD_BYTES, 10, PAYLOAD_BYTES - 1, PAYLOAD_BYTES - 100, PAYLOAD_BYTES};
    Arrays.stream(sizes).forEach(size -> fixture.append(1, size));
    fixture.awaitSync(1);

    fixture.node.restart(CrashMode.POWER_LOSS);

    assertThat(fixture.readAll(1))
        .hasSize(sizes.length)
        .allMatch(
            entry ->
                Arrays.equals(
                    entry.payload(),
                    LogFixture.createPayload(entry.index(), sizes[(int) entry.index() - 1])));
  }

  @Test
  void readDetectsDamageInThePrefixThePayloadAndTheChecksum() throws IOException {
    ByteWriter stored = new ByteWriter();
    new LogRecord.Copy(1, new LogEntry(2, 3, 0, new byte[PAYLOAD_BYTES])).encode(stored);
    Segment segment = Segment.open(new LogFixture(1).node.disk(), 99);
    for (int offset : new int[] {0, 3, 5, 1_000, stored.size() - 1}) {
      byte[] damaged = stored.toByteArray();
      damaged[offset] ^= 1;
      segment.file().write(0, ByteBuffer.wrap(damaged));

      assertThatThrownBy(() -> LogRecord.read(segment, 0, damaged.length))
          .isInstanceOf(DecodingException.class);
    }
  }
}
