package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A writer without a lock awaits one scanned range, and a later scan queues behind it. */
final class RangeWaitDeadlockTest extends ScriptedCluster {
  @Test
  void probeBreaksACycleThroughTheWriter() {
    startCluster(StoreKind.ROWS);
    cluster.waitUntilSettled();
    Tally document = createTallyInOtherStore();
    String firstScanner = beginWith(createId(), Tally.scanTable());
    String writer = call(new Request.Begin(createId(), 0, null)).handle();
    CompletableFuture<Reply> write = submit(createStep(writer, 1, first.increment()));
    world.runFor(20);
    String secondScanner = beginWith(createId(), document.increment());
    CompletableFuture<Reply> scan = submit(createStep(secondScanner, 2, Tally.scanTable()));
    world.runFor(20);
    assertThat(List.of(write, scan)).noneMatch(CompletableFuture::isDone);

    CompletableFuture<Reply> edit = submit(createStep(firstScanner, 2, document.increment()));
    world.runFor(200);

    assertThat(List.of(write, scan, edit))
        .filteredOn(reply -> reply.isDone() && reply.join().error() != null)
        .extracting(reply -> reply.join().error().code())
        .containsExactly(ErrorCode.DEADLOCK);
  }
}
