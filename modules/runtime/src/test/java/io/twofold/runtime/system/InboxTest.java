package io.twofold.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InboxTest {
  @Test
  void backlogIsDeliveredInSlicesAndInOrder() {
    Inbox inbox = new Inbox();
    List<Integer> addresses = new ArrayList<>();
    Runnable drainSlice = () -> inbox.drainTo((_, address, _) -> addresses.add(address), 0);
    IntStream.range(0, 1_000).forEach(address -> inbox.offer(1, address, new byte[3], 0, 3));
    drainSlice.run();
    assertThat(addresses).hasSizeBetween(1, 100);

    inbox.offer(1, 1_000, new byte[0], 0, 0);
    while (!inbox.isEmpty()) {
      drainSlice.run();
    }
    assertThat(addresses).isEqualTo(IntStream.rangeClosed(0, 1_000).boxed().toList());
  }
}
