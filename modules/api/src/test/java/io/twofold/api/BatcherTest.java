package io.twofold.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BatcherTest {
  private final EventLoopGroup ioThreads =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final BlockingQueue<Integer> delivered = new LinkedBlockingQueue<>();
  private final Batcher<Integer> batcher =
      new Batcher<>(ioThreads.next(), items -> delivered.addAll(items) ? 1 : 0);

  @AfterEach
  void stopThreads() {
    ioThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void heldItemsArriveInOrderAtEachTick() throws InterruptedException {
    for (int first = 0; first < 50; first += 10) {
      for (int item = first; item < first + 10; item++) {
        batcher.addAtTick(item, 2);
      }
      for (int item = first; item < first + 10; item++) {
        assertThat(delivered.take()).isEqualTo(item);
      }
    }
  }

  @Test
  void otherItemsPassAHeldOneWhichItsOwnerCanRemove() throws InterruptedException {
    batcher.addAtTick(1, Integer.MAX_VALUE);
    batcher.add(2);

    assertThat(delivered.take()).isEqualTo(2);
    assertThat(batcher.removeAll()).containsExactly(1);
  }
}
