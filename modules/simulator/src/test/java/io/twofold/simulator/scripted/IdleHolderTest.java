package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every 2 s an interactive transaction locks a key, and idles until its lease of 5 s expires. */
final class IdleHolderTest extends ScriptedCluster {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successiveIdleHoldersDelayNoOneShotAndStarveNoWaiter(boolean areHoldersReaders) {
    startCluster(StoreKind.ROWS);
    Operation compatible = areHoldersReaders ? first.read() : first.increment();
    startIdleHolder(compatible);
    world.runFor(400);
    CompletableFuture<Reply> waiter =
        submit(createId(), areHoldersReaders ? first.increment() : first.read());

    List<CompletableFuture<Reply>> oneShots = new ArrayList<>();
    for (int elapsedMs = 500; elapsedMs <= 20_000; elapsedMs += 100) {
      if (elapsedMs % 2_000 == 0) {
        startIdleHolder(compatible);
      }
      oneShots.add(submit(createOneShot(createId(), SHORT_TIMEOUT_MS, compatible)));
      world.runFor(100);
    }

    assertThat(waiter).isCompletedWithValueMatching(Reply::isCommitted);
    assertThat(oneShots).map(reply -> waitFor(reply).status()).containsOnly(Status.COMMITTED);
  }

  private void startIdleHolder(Operation operation) {
    String handle = call(new Request.Begin(createId(), 5_000, null)).handle();
    var _ = submit(createStep(handle, 1, operation));
  }
}
