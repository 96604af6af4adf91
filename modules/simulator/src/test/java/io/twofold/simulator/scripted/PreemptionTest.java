package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import io.twofold.model.Status;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PreemptionTest extends ScriptedCluster {
  @ParameterizedTest
  @EnumSource
  void writerPreemptsAReaderWhoseNextStepThenFails(StoreKind kind) {
    startCluster(kind);
    String handle = beginPreemptible(first.read());
    world.runFor(2_000);
    assertThat(call(createStep(handle, 2, second.read())).status()).isEqualTo(Status.ACTIVE);

    assertThat(call(createOneShot(ID, SHORT_TIMEOUT_MS, first.increment())).isCommitted()).isTrue();

    assertThat(call(createStep(handle, 3, second.read())).error().code())
        .isEqualTo(ErrorCode.LOCK_LOST);
  }

  @Test
  void writerPreemptsATableScan() {
    startCluster(StoreKind.ROWS);
    beginPreemptible(
        new Operation.RowScan(Tally.SCHEMA.name(), Map.of(), Map.of(), Map.of(), 0, null));

    assertThat(
            call(createOneShot(ID, SHORT_TIMEOUT_MS, first.increment(), second.increment()))
                .isCommitted())
        .isTrue();
  }

  private String beginPreemptible(Operation read) {
    String handle = call(new Request.Begin(null, Limits.MAX_TIMEOUT_MS, null, true)).handle();
    assertThat(call(createStep(handle, 1, read)).status()).isEqualTo(Status.ACTIVE);
    return handle;
  }
}
