package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MessageGroup;
import io.twofold.runtime.Settings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InboxTest {
  @Test
  void runContinuesInTheNextSlice() {
    Inbox inbox = new Inbox(MemoryPlan.createSimulated(Settings.DEFAULTS));
    ByteWriter run = new ByteWriter();
    IntStream.range(0, 200).forEach(number -> run.writeInt(Integer.BYTES).writeInt(number));
    inbox.offer(7, 9, run.array(), 0, run.size());
    List<List<Integer>> received = new ArrayList<>();

    while (!inbox.isEmpty()) {
      inbox.drainTo(
          (sender, address, payload) -> received.add(List.of(sender, address, payload.readInt())),
          0);
    }

    assertThat(received)
        .isEqualTo(IntStream.range(0, 200).mapToObj(number -> List.of(7, 9, number)).toList());
  }

  @Test
  void eachMessageIsPreloadedOnceWithItsGroupBeforeItIsDelivered() {
    Inbox inbox = new Inbox(MemoryPlan.createSimulated(Settings.DEFAULTS));
    ByteWriter run = new ByteWriter();
    IntStream.range(0, 100).forEach(number -> run.writeInt(Integer.BYTES).writeInt(number));
    inbox.offer(7, 1, run.array(), 0, run.size());
    inbox.offer(7, 2, run.array(), 0, run.size());
    ArrayDeque<List<Integer>> preloaded = new ArrayDeque<>();
    Inbox.Receiver receiver =
        new Inbox.Receiver() {
          @Override
          public void preload(int address, MessageGroup messages) {
            assertThat(preloaded).isEmpty();
            while (messages.hasNext()) {
              preloaded.add(List.of(address, messages.readNext().readInt()));
            }
            assertThat(preloaded).hasSizeLessThanOrEqualTo(MessageGroup.MAX_SIZE);
          }

          @Override
          public void onMessage(int senderNodeId, int address, ByteReader payload) {
            assertThat(preloaded.poll()).isEqualTo(List.of(address, payload.readInt()));
          }
        };

    while (!inbox.isEmpty()) {
      inbox.drainTo(receiver, 0);
    }

    assertThat(preloaded).isEmpty();
  }

  @Test
  void sendersShareAnAddressesGroupAndKeepTheirOrder() {
    Inbox inbox = new Inbox(MemoryPlan.createSimulated(Settings.DEFAULTS));
    List<List<Integer>> sent = new ArrayList<>();
    for (int runNumber = 0; runNumber < 12; runNumber++) {
      int sender = runNumber % 3;
      int address = 1 - runNumber % 2;
      ByteWriter run = new ByteWriter();
      for (int index = 0; index < 7; index++) {
        run.writeInt(Integer.BYTES).writeInt(sent.size());
        sent.add(List.of(address, sender, sent.size()));
      }
      inbox.offer(sender, address, run.array(), 0, run.size());
    }
    List<Integer> groupSizes = new ArrayList<>();
    List<List<Integer>> received = new ArrayList<>();

    inbox.drainTo(
        new Inbox.Receiver() {
          @Override
          public void preload(int address, MessageGroup messages) {
            groupSizes.add(messages.size());
          }

          @Override
          public void onMessage(int senderNodeId, int address, ByteReader payload) {
            received.add(List.of(address, senderNodeId, payload.readInt()));
          }
        },
        Long.MAX_VALUE);

    assertThat(groupSizes).containsExactly(32, 10, 32, 10);
    sent.sort(Comparator.comparing(List::getFirst));
    assertThat(received).isEqualTo(sent);
  }

  @Test
  void backlogIsDeliveredInSlicesAndInOrder() {
    Inbox inbox = new Inbox(MemoryPlan.createSimulated(Settings.DEFAULTS));
    List<Integer> addresses = new ArrayList<>();
    Runnable drainSlice = () -> inbox.drainTo((_, address, _) -> addresses.add(address), 0);
    byte[] run = new ByteWriter().writeInt(3).writeRaw(new byte[3]).toByteArray();
    IntStream.range(0, 1_000).forEach(address -> inbox.offer(1, address, run, 0, run.length));
    drainSlice.run();
    assertThat(addresses).hasSizeBetween(1, 100);

    inbox.offer(1, 1_000, new byte[Integer.BYTES], 0, Integer.BYTES);
    while (!inbox.isEmpty()) {
      drainSlice.run();
    }
    assertThat(addresses).isEqualTo(IntStream.rangeClosed(0, 1_000).boxed().toList());
  }
}
