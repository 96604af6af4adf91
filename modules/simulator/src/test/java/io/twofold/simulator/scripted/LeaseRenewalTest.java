package io.twofold.simulator.scripted;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each call of an interactive transaction restarts its lease. */
final class LeaseRenewalTest extends ScriptedCluster {
  static Stream<Arguments> listInvalidSteps() {
    return Stream.of(ID, null)
        .flatMap(
            id ->
                Stream.of(
                    Arguments.of(id, new Operation.DocumentGet("unknown", "k", "", false)),
                    Arguments.of(
                        id,
                        new Operation.DocumentGet(
                            StoreKind.COLLECTION, "k", "no pointer", false))));
  }

  /** The HTTP server sends step 0 for a step that it cannot decode. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 10001"})
  void malformedStepOnlyRenewsTheLease(int step, int operationCount) {
    List<Operation> operations =
        Collections.nCopies(
            operationCount, new Operation.DocumentGet(StoreKind.COLLECTION, "k", "", false));
    startCluster(StoreKind.ROWS);
    String handle = requireNonNull(call(new Request.Begin(ID, 2_000, null)).handle());
    world.runFor(1_500);
    assertThat(call(new Request.Execute(handle, step, operations, 0)).status())
        .isEqualTo(Status.INVALID);
    world.runFor(1_500);

    assertThat(call(new Request.Commit(handle, 1, List.of(first.increment()), 0)).status())
        .isEqualTo(Status.COMMITTED);
  }

  @ParameterizedTest
  @MethodSource("listInvalidSteps")
  void invalidStepRenewsTheLease(@Nullable String id, Operation invalid) {
    startCluster(StoreKind.ROWS);
    String handle = call(new Request.Begin(id, 2_000, null)).handle();
    world.runFor(1_500);
    assertThat(call(createStep(handle, 1, invalid)).status()).isEqualTo(Status.INVALID);
    world.runFor(1_500);

    Reply reply =
        call(new Request.Commit(handle, 1, id == null ? List.of() : List.of(first.increment()), 0));

    assertThat(reply.error()).isNull();
    assertThat(reply.status()).isEqualTo(Status.COMMITTED);
  }
}
