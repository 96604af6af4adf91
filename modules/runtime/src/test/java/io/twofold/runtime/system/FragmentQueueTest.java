package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FragmentQueueTest {
  private static final long SECOND_NS = 1_000_000_000;

  private final FragmentQueue queue = new FragmentQueue();

  @Test
  void runWaitsOnlyForEarlierRunsOfItsAddress() {
    offerRun(1, 900_000);
    offerRun(1, 10);
    offerRun(2, 20_000);

    assertThat(receiveLengths()).containsExactly(20_000, 900_000, 10);
  }

  @Test
  void largeMessageFollowsEarlierRunsOfItsAddressButNotLaterOnes() {
    offerRun(1, 100_000);
    queue.offer(Fragments.wrap(1, List.of(ByteSlice.of(new byte[50])), 50), 0);
    offerRun(1, 200_000);

    assertThat(receiveLengths()).containsExactly(100_000, 50, 200_000);
  }

  @Test
  void bulkTransferSaturatesTheLinkAndOnlyOrdinaryRunsOverloadIt() {
    offerRun(1, 2_000_000);
    assertThat(queue.isSaturated(0)).isFalse();
    assertThat(queue.isSaturated(SECOND_NS)).isTrue();
    assertThat(queue.getOverloadDurationNs(SECOND_NS)).isZero();

    for (int index = 0; index < 100; index++) {
      offerRun(1, 5_000);
    }
    assertThat(queue.getOverloadDurationNs(SECOND_NS)).isEqualTo(SECOND_NS);

    assertThat(receiveLengths()).hasSize(101);
    assertThat(queue.isSaturated(SECOND_NS)).isFalse();
    assertThat(queue.getOverloadDurationNs(SECOND_NS)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 6000000, false", "2, 3000000, false", "4, 1500000, true", "60, 100000, true"})
  void onlyASeriesOfBulkTransfersIsABacklog(int runCount, int length, boolean isExpected) {
    for (int index = 0; index < runCount; index++) {
      offerRun(1, length);
    }
    long nowNs = 0;
    for (; !queue.isEmpty(); nowNs += SECOND_NS / 100) {
      queue.writeFragments(Unpooled.buffer(), 10_000, nowNs);
    }

    assertThat(queue.hasBulkBacklog(nowNs)).isEqualTo(isExpected);
    assertThat(queue.hasBulkBacklog(nowNs + SECOND_NS)).isFalse();
  }

  @Test
  void fullQueueRefusesRunsUntilItHasDrained() {
    assertThat(offerRun(1, Outbox.MAX_QUEUED_BYTES + 1)).isTrue();
    assertThat(offerRun(2, 1)).isFalse();

    assertThat(receiveLengths()).hasSize(1);
    assertThat(offerRun(2, 1)).isTrue();
  }

  private boolean offerRun(int address, int length) {
    ByteWriter run = new ByteWriter().writeRaw(new byte[AddressTable.RUN_HEADER_BYTES + length]);
    return queue.offer(Fragments.copyRun(address, run), 0);
  }

  /** Drains the queue, and returns the lengths of its elements in the order of their arrival. */
  private List<Integer> receiveLengths() {
    FragmentAssembler assembler = new FragmentAssembler();
    List<Integer> lengths = new ArrayList<>();
    while (!queue.isEmpty()) {
      ByteBuf frame = Unpooled.buffer();
      queue.writeFragments(frame, 4_096, 0);
      while (frame.isReadable()) {
        ByteBuf fragment = frame.readSlice(frame.skipBytes(Integer.BYTES).readInt());
        Fragments complete = assembler.addFragment(new ByteReader(ByteBufUtil.getBytes(fragment)));
        if (complete != null) {
          lengths.add(complete.length);
        }
      }
    }
    return lengths;
  }
}
