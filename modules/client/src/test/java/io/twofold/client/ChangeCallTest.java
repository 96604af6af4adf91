package io.twofold.client;

import static io.twofold.client.FakeNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.twofold.api.GrpcErrors;
import io.twofold.model.Catalog;
import io.twofold.model.ChangeToken;
import io.twofold.model.ClusterChange;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ErrorCode;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A destructive change keeps its first token, and ends with its caller's future (R34). */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChangeCallTest {
  private static final SchemaChange DROP = new SchemaChange.DropCollection("c");
  private static final SchemaChange CREATION = new SchemaChange.CreateCollection("c");

  private FakeNode node;
  private TwofoldClient client;

  @BeforeEach
  void connect() throws IOException {
    node = new FakeNode();
    client = node.createClientBuilder().timeout(Duration.ofMinutes(5)).connect();
  }

  @AfterEach
  void disconnect() {
    client.close();
    node.close();
  }

  @Test
  void destructiveChangeTakesNoSecondToken() {
    addFailures(1, ErrorCode.STALE_CHANGE);
    List<CompletableFuture<?>> changes =
        List.of(
            client.changeSchema(DROP),
            client.changeSchema(new SchemaChange.DropColumn("t", "c")),
            client.changeCluster(new ClusterChange.SetSetting("outcome_retention", "1d")),
            client.changeCluster(new ClusterChange.RemoveNodes(List.of("n"))),
            client.changeCluster(new ClusterChange.Recover(List.of("n"), false)));

    assertThat(changes)
        .allMatch(change -> awaitFailure(change).getError().code() == ErrorCode.STALE_CHANGE);
    assertThat(node.changeTokens.stream().distinct()).hasSameSizeAs(changes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void changeThatEndsBeforeItHasATokenIsNeverSent(boolean isInterrupted) {
    node.tokenGate = new CompletableFuture<>();
    CompletableFuture<?> drop = client.changeSchema(DROP);
    waitUntil(() -> node.tokenRequestCount.get() > 0);
    if (isInterrupted) {
      Thread.currentThread().interrupt();
      awaitFailure(drop);
      assertThat(Thread.interrupted()).isTrue();
    } else {
      drop.cancel(true);
    }
    addFailures(5, ErrorCode.STALE_CHANGE);
    addFailures(1, ErrorCode.MALFORMED);
    node.tokenGate.complete(null);

    // A creation takes a new token after each STALE_CHANGE, and so outlasts any send of the drop.
    assertThat(awaitFailure(client.changeSchema(CREATION)).getError().code())
        .isEqualTo(ErrorCode.MALFORMED);
    assertThat(node.changeTokens)
        .map(token -> ChangeToken.parse(token).requestId())
        .doesNotContain(1L);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAUTHENTICATED", "PERMISSION_DENIED", "HISTORY_CHANGED"})
  void resendThatIsRefusedBeforeItsTokenIsCheckedDoesNotDenyAnEarlierSend(ErrorCode code) {
    node.changeFailures.add(io.grpc.Status.UNAVAILABLE.asRuntimeException());
    addFailures(1, code);

    assertThat(awaitFailure(client.changeSchema(DROP)).getStatus()).isEqualTo(Status.UNKNOWN);
    assertThat(awaitFailure(client.changeSchema(DROP)).getStatus()).isEqualTo(Status.INVALID);
  }

  @Test
  void resendThatMissesItsColumnDoesNotDenyAnEarlierSend() {
    node.changeFailures.add(io.grpc.Status.UNAVAILABLE.asRuntimeException());
    addFailures(1, ErrorCode.UNKNOWN_COLUMN);
    SchemaChange bounds = new SchemaChange.SetBounds("t", "c", Value.of(0), null);

    assertThat(awaitFailure(client.changeSchema(bounds)).getStatus()).isEqualTo(Status.UNKNOWN);
  }

  @Test
  void changeOfBoundsTakesNewTokensOnlyWhileItsTableIsUnchanged() {
    Catalog original =
        Catalog.EMPTY.apply(
            new SchemaChange.CreateTable(
                new TableSchema(
                    "t",
                    List.of("k"),
                    List.of(),
                    List.of(Column.of("k", ColumnType.INT64), Column.of("c", ColumnType.INT64)))));
    Catalog changed = original.apply(new SchemaChange.SetBounds("t", "c", Value.of(-1), null));
    node.catalogs.addAll(List.of(original, original, original, changed));
    addFailures(1, ErrorCode.STALE_CHANGE);

    TwofoldException failure =
        awaitFailure(client.changeSchema(new SchemaChange.SetBounds("t", "c", Value.of(0), null)));

    assertThat(failure.getError().code()).isEqualTo(ErrorCode.STALE_CHANGE);
    assertThat(node.changeTokens.stream().distinct()).hasSize(3);
  }

  private void addFailures(int count, ErrorCode code) {
    node.changeFailures.addAll(
        Collections.nCopies(count, GrpcErrors.toGrpc(TwofoldException.invalid(code, "scripted"))));
  }

  private TwofoldException awaitFailure(CompletableFuture<?> change) {
    return catchThrowableOfType(TwofoldException.class, () -> client.await(change));
  }
}
