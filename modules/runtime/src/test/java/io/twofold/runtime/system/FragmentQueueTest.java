package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FragmentQueueTest {
  private static final long SECOND_NS = 1_000_000_000;

  private static final long HEAP_BYTES = 384 << 20;

  private final MemoryPlan memory = new MemoryPlan(HEAP_BYTES, Settings.DEFAULTS);
  private final FragmentQueue queue = createQueue();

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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void queuesOfStalledPeersShareAPartOfTheHeapAndLeaveCapacityForAnother(boolean isRun) {
    int length = 2_000_000;
    Fragments fragments =
        isRun
            ? createRun(1, length)
            : Fragments.wrap(1, List.of(ByteSlice.of(new byte[length])), length);
    List<FragmentQueue> stalled = Stream.generate(this::createQueue).limit(8).toList();

    List<Integer> counts = stalled.stream().map(peer -> fillQueue(peer, fragments)).toList();

    assertThat(counts.stream().mapToLong(count -> (long) count * length).sum())
        .isLessThan(HEAP_BYTES / 4);
    assertThat(counts).allMatch(count -> count > 0);
    stalled.forEach(FragmentQueue::clear);
    assertThat(fillQueue(queue, fragments)).isEqualTo(counts.getFirst());
  }

  @Test
  void receiverAssemblesFewBulkRunsAtOnceAndSmallRunsOvertakeTheOthers() {
    for (int address = 0; address < 30; address++) {
      assertThat(offerRun(address, 1_000_000)).isTrue();
    }
    offerRun(30, 20_000);
    FragmentAssembler assembler = new FragmentAssembler(new IncomingMessages(memory), () -> 0, 0);
    Set<Integer> incompleteStreams = new HashSet<>();
    List<Integer> addresses = new ArrayList<>();

    drainQueue(
        fragment -> {
          int stream = ByteBuffer.wrap(fragment).getInt(1);
          incompleteStreams.add(stream);
          if (assembler.addFragment(new ByteReader(fragment)) != null) {
            incompleteStreams.remove(stream);
            addresses.add(stream);
          }
          assertThat(incompleteStreams).hasSizeLessThan(10);
        });

    assertThat(addresses).hasSize(31).startsWith(30);
  }

  @Test
  void waitingBulkRunPrecedesTheNextRunsOfOtherAddresses() {
    for (int index = 0; index < 24; index++) {
      offerRun(index % 8, 1_000_000);
    }
    offerRun(8, 900_000);

    assertThat(receiveLengths().indexOf(900_000)).isBetween(0, 16);
  }

  private FragmentQueue createQueue() {
    return new FragmentQueue(memory);
  }

  private static int fillQueue(FragmentQueue target, Fragments fragments) {
    int count = 0;
    while (target.offer(fragments, 0)) {
      count++;
    }
    return count;
  }

  private static Fragments createRun(int address, int length) {
    ByteWriter run = new ByteWriter().writeRaw(new byte[AddressTable.RUN_HEADER_BYTES + length]);
    return Fragments.copyRun(address, run);
  }

  private boolean offerRun(int address, int length) {
    return queue.offer(createRun(address, length), 0);
  }

  /** Drains the queue, and returns the lengths of its elements in the order of their arrival. */
  private List<Integer> receiveLengths() {
    FragmentAssembler assembler = new FragmentAssembler(new IncomingMessages(memory), () -> 0, 0);
    List<Integer> lengths = new ArrayList<>();
    drainQueue(
        fragment -> {
          Fragments complete = assembler.addFragment(new ByteReader(fragment));
          if (complete != null) {
            lengths.add(complete.length);
          }
        });
    return lengths;
  }

  private void drainQueue(Consumer<byte[]> receiver) {
    while (!queue.isEmpty()) {
      ByteBuf frame = Unpooled.buffer();
      queue.writeFragments(frame, 4_096, 0);
      while (frame.isReadable()) {
        ByteBuf fragment = frame.readSlice(frame.skipBytes(Integer.BYTES).readInt());
        receiver.accept(ByteBufUtil.getBytes(fragment));
      }
    }
  }
}
