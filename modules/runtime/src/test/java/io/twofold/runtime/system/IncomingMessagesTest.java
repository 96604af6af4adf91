package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.MemoryPool;
import io.twofold.runtime.Settings;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two connections to a node whose budget takes one message. */
final class IncomingMessagesTest {
  private static final byte[] PAYLOAD = new byte[13 << 20];

  private long nowNs;
  private final MemoryPlan memory = new MemoryPlan(MemoryPlan.MIN_HEAP_BYTES, Settings.DEFAULTS);
  private final IncomingMessages budget = new IncomingMessages(memory);
  private final FragmentAssembler first = new FragmentAssembler(budget, () -> nowNs, 0);
  private final FragmentAssembler second = new FragmentAssembler(budget, () -> nowNs, 0);
  private final Fragments started = createMessage(PAYLOAD);

  @BeforeEach
  void startMessage() {
    assertThat(transferBytes(started, 100, first)).isNull();
  }

  @Test
  void messageCountsFromItsFirstFragmentUntilItIsHandled() {
    assertThat(isReceived(PAYLOAD, second)).isFalse();
    assertThat(isReceived(new byte[100], second)).isTrue();
    Inbox inbox = new Inbox(memory);
    inbox.offer(0, transferBytes(started, PAYLOAD.length, first));
    assertThat(isReceived(PAYLOAD, second)).isFalse();

    inbox.drainTo((_, _, _) -> {}, Long.MAX_VALUE);

    assertThat(isReceived(PAYLOAD, second)).isTrue();
  }

  @Test
  void closedConnectionFreesItsMessage() {
    first.close();

    assertThat(isReceived(PAYLOAD, second)).isTrue();
  }

  @Test
  void nextMessageOfAConnectionReplacesAnIncompleteOne() {
    assertThat(isReceived(PAYLOAD, first)).isTrue();
  }

  @Test
  void slowMessageIsKeptAndLeavesRoomForOneMore() {
    nowNs += IncomingMessages.STALL_TIMEOUT_NS;
    transferBytes(started, 100, first);

    assertThat(isReceived(PAYLOAD, second)).isTrue();
    assertThat(isReceived(PAYLOAD, second)).isFalse();
    assertThat(transferBytes(started, PAYLOAD.length, first)).isNotNull();
  }

  @Test
  void secondSlowMessageCounts() {
    nowNs += IncomingMessages.STALL_TIMEOUT_NS / 3;
    transferBytes(createMessage(PAYLOAD), 100, second);
    nowNs += IncomingMessages.STALL_TIMEOUT_NS / 3;

    assertThat(isReceived(PAYLOAD, new FragmentAssembler(budget, () -> nowNs, 0))).isFalse();
  }

  @Test
  void stalledMessageIsDiscarded() {
    nowNs += IncomingMessages.STALL_TIMEOUT_NS;

    assertThat(isReceived(PAYLOAD, second)).isTrue();
    assertThat(transferBytes(started, PAYLOAD.length, first)).isNull();
  }

  @Test
  void messageWithoutMemoryWaitsForItUntilTheLongestPause() {
    FragmentAssembler waiting = new FragmentAssembler(budget, () -> nowNs, 10);

    assertThat(transferBytes(createMessage(PAYLOAD), 100, waiting)).isNull();
    nowNs += 9;
    waiting.retryDeferred();
    assertThat(waiting.isPaused()).isTrue();
    nowNs++;
    waiting.retryDeferred();
    assertThat(waiting.isPaused()).isFalse();
    assertThat(memory.getBudget(MemoryPool.DEFERRED_FRAGMENTS).getUsedBytes()).isZero();
  }

  private static Fragments createMessage(byte[] payload) {
    return Fragments.wrap(1, List.of(ByteSlice.of(payload)), payload.length);
  }

  private static boolean isReceived(byte[] payload, FragmentAssembler target) {
    return transferBytes(createMessage(payload), payload.length, target) != null;
  }

  private static @Nullable Fragments transferBytes(
      Fragments message, int maxBytes, FragmentAssembler target) {
    ByteBuf frame = Unpooled.buffer();
    message.writeNext(frame, maxBytes, false);
    frame.skipBytes(AddressTable.RUN_HEADER_BYTES);
    return target.addFragment(new ByteReader(ByteBufUtil.getBytes(frame)));
  }
}
