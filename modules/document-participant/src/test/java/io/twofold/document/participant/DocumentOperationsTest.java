package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Operation.DocumentAppend;
import io.twofold.model.Operation.DocumentCheck;
import io.twofold.model.Operation.DocumentDelete;
import io.twofold.model.Operation.DocumentInsert;
import io.twofold.model.Operation.DocumentOperation;
import io.twofold.model.Operation.DocumentSet;
import io.twofold.model.Operation.DocumentUnset;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteKey;
import io.twofold.transaction.ParticipantRequest;
import io.twofold.transaction.ParticipantResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

final class DocumentOperationsTest extends ParticipantFixture {
  private static final String BODY = "{\"n\":1,\"list\":[1,2]}";

  @Test
  void operationsSeeEarlierWritesOfTheirTransaction() {
    runTransaction(put("a", BODY));
    List<String> results =
        runTransaction(
            new DocumentAppend(TRIPS, "a", "/list", "3", false),
            get("a", "/list"),
            new DocumentSet(TRIPS, "b", "/x/y", "true", true),
            new DocumentUnset(TRIPS, "a", "/list/0"),
            new DocumentCheck(TRIPS, "a", "/list", true, "[2.0, 3]", 2),
            new DocumentDelete(TRIPS, "a"),
            get("a", ""),
            new DocumentInsert(TRIPS, "a", "null"),
            get("b", ""));
    assertThat(results)
        .containsExactly("", "[1,2,3]", "", "", "", "", "", "", "{\"x\":{\"y\":true}}");
    assertThat(readBody("a")).isEqualTo("null");
    assertThat(readBody("b")).isEqualTo("{\"x\":{\"y\":true}}");
  }

  @Test
  void removingSomethingAbsentSucceeds() {
    runTransaction(new DocumentDelete(TRIPS, "a"), new DocumentUnset(TRIPS, "b", "/x"));
    assertThat(runTransaction(get("a", ""), get("b", ""))).containsExactly("", "");
    assertThat(store.countIntents()).isZero();
  }

  static Stream<Arguments> listRejections() {
    return Stream.of(
        Arguments.of(new DocumentInsert(TRIPS, "a", "1"), ErrorCode.ALREADY_EXISTS),
        Arguments.of(new DocumentSet(TRIPS, "z", "/x", "1", false), ErrorCode.NOT_FOUND),
        Arguments.of(new DocumentAppend(TRIPS, "z", "/x", "1", false), ErrorCode.NOT_FOUND),
        Arguments.of(new DocumentSet(TRIPS, "a", "/list/2", "1", false), ErrorCode.NOT_FOUND),
        Arguments.of(new DocumentSet(TRIPS, "a", "/list/x", "1", false), ErrorCode.TYPE_MISMATCH),
        Arguments.of(new DocumentSet(TRIPS, "a", "/n/x", "1", false), ErrorCode.TYPE_MISMATCH),
        Arguments.of(new DocumentAppend(TRIPS, "a", "/n", "1", false), ErrorCode.TYPE_MISMATCH),
        Arguments.of(new DocumentCheck(TRIPS, "a", "", false, null, null), ErrorCode.CHECK_FAILED),
        Arguments.of(new DocumentCheck(TRIPS, "z", "", null, "null", null), ErrorCode.CHECK_FAILED),
        Arguments.of(new DocumentCheck(TRIPS, "a", "/n", null, "2", null), ErrorCode.CHECK_FAILED),
        Arguments.of(new DocumentCheck(TRIPS, "a", "/n", null, null, 0), ErrorCode.CHECK_FAILED),
        Arguments.of(
            new DocumentCheck(TRIPS, "a", "/list", null, null, 3), ErrorCode.CHECK_FAILED));
  }

  @ParameterizedTest
  @MethodSource("listRejections")
  void rejectionNamesTheOperationAndPreparesNothing(DocumentOperation operation, ErrorCode code) {
    runTransaction(put("a", BODY));
    ParticipantResponse.Executed reply = prepare(put("b", "1"), operation);
    assertThat(reply.rejection().code()).isEqualTo(code);
    assertThat(reply.rejection().operationIndex()).isOne();
    assertThat(reply.rejection().message()).contains("'" + operation.key() + "'", TRIPS);
    assertThat(reply.needsConfirmation()).isTrue();
    assertThat(store.countIntents()).isZero();
  }

  @Test
  void queuedRequestsThatReadAndThenWriteDoNotDeadlock() {
    ParticipantResponse.Executed holder = prepare(append("a", "0"));
    List<ParticipantRequest> waiters =
        List.of(
            createRequest(ParticipantRequest.Mode.PREPARE, get("a", ""), append("a", "1")),
            createRequest(ParticipantRequest.Mode.PREPARE, get("a", ""), append("a", "2")));
    waiters.forEach(this::send);
    commit(holder);
    waiters.forEach(
        waiter -> commit(takeResponse(waiter.attempt(), ParticipantResponse.Executed.class)));
    assertThat(readBody("a")).isEqualTo("[0,1,2]");
  }

  @Test
  void sizeLimitHoldsForTheResultingDocument() {
    // A recovering participant drops a request this large, and the fixture does not resend it.
    runTransaction(put("a", "[]"));
    runTransaction(put("a", "[\"" + "x".repeat(Limits.MAX_DOCUMENT_BYTES - 6) + "\"]"));
    assertThat(prepare(append("a", "1"), append("a", "1")).rejection())
        .extracting(TransactionError::code, TransactionError::operationIndex)
        .containsExactly(ErrorCode.TOO_LARGE, 1);
  }

  @Test
  void requestWithTheMostOperationsCommits() {
    runTransaction(
        IntStream.range(0, Limits.MAX_OPERATIONS)
            .mapToObj(index -> append("key-" + index % 5_000, "" + index))
            .toArray(DocumentOperation[]::new));
    assertThat(readBody("key-7")).isEqualTo("[7,5007]");
  }

  @Test
  void laterStepReloadsALargeBodyWithItsEarlierEdits() {
    runTransaction(put("a", "{\"padding\":\"" + "x".repeat(50_000) + "\"}"));
    ParticipantResponse.Executed first =
        call(
            createRequest(
                ParticipantRequest.Mode.LOCK, new DocumentSet(TRIPS, "a", "/x", "[1]", false)),
            ParticipantResponse.Executed.class);
    ParticipantResponse.Executed vote =
        call(
            createRequest(
                first.attempt(),
                2,
                first.lockToken(),
                ParticipantRequest.Mode.PREPARE,
                new DocumentAppend(TRIPS, "a", "/x", "2", false),
                get("a", "/x")),
            ParticipantResponse.Executed.class);
    assertThat(new String(vote.results().getLast(), UTF_8)).isEqualTo("[1,2]");
    commit(vote);
    assertThat(readBody("a")).endsWith("\"x\":[1,2]}");
  }

  static Stream<DocumentOperation> listInvalidOperations() {
    return Stream.of(
        new Operation.DocumentPut("unknown", "a", "1"),
        put("", "1"),
        put("é".repeat(513), "1"),
        put("a", "{\"x\":1,\"x\":2}"),
        get("a", "x"),
        new DocumentUnset(TRIPS, "a", ""),
        new DocumentCheck(TRIPS, "a", "", null, null, null),
        new DocumentCheck(TRIPS, "a", "", null, null, -1),
        new DocumentSet(TRIPS, "a", "/x".repeat(100), "[]", true),
        new DocumentAppend(TRIPS, "a", "/x".repeat(100), "1", true));
  }

  @ParameterizedTest
  @MethodSource("listInvalidOperations")
  void invalidOperationIsRefusedAtBinding(DocumentOperation operation) {
    assertThatThrownBy(() -> binder.bind(operation, catalog))
        .isInstanceOfSatisfying(
            TwofoldException.class,
            error -> assertThat(error.getStatus()).isEqualTo(Status.INVALID));
  }

  @Test
  void fingerprintInputIgnoresSpellingAndNothingElse() {
    byte[] fingerprintInput =
        binder.bind(put("a", "{\"x\":10,\"y\":\"A\"}"), catalog).fingerprintInput();
    assertThat(
            binder.bind(put("a", "{ \"y\": \"\\u0041\", \"x\": 1e1 }"), catalog).fingerprintInput())
        .isEqualTo(fingerprintInput);
    assertThat(
            List.of(
                put("b", "{\"x\":10,\"y\":\"A\"}"),
                put("a", "{\"x\":11,\"y\":\"A\"}"),
                new DocumentInsert(TRIPS, "a", "{\"x\":10,\"y\":\"A\"}")))
        .noneMatch(
            other ->
                Arrays.equals(binder.bind(other, catalog).fingerprintInput(), fingerprintInput));
  }

  @Test
  void droppedCollectionIsRefusedAndDeleted() {
    catalog = catalog.apply(new SchemaChange.CreateCollection("kept"));
    runTransaction(new Operation.DocumentPut("kept", "a", "1"));
    runTransaction(
        IntStream.range(0, 300)
            .mapToObj(index -> put("key-" + index, "1"))
            .toArray(Operation.DocumentOperation[]::new));
    ParticipantResponse.Executed vote = prepare(append("prepared", "1"));
    ParticipantRequest lateRead = createRequest(ParticipantRequest.Mode.CONFIRM, get("key-1", ""));
    catalog = catalog.apply(new SchemaChange.DropCollection(TRIPS));
    world.runFor(11_000);
    call(lateRead, ParticipantResponse.Refused.class);
    commit(vote);
    world.runFor(11_000);
    List<ByteKey> keys = new ArrayList<>();
    store.scanKeys(DocumentKeys.MIN_KEY, DocumentStore.KeyFilter.WITH_BODY, 999, keys::addAll);
    assertThat(keys).containsExactly(DocumentKeys.encode(2, "a"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [1,[2,3],"],",4] | -2          | 10         | ["],",4]
          [1,[2,3],"],",4] | 1           | 1          | [[2,3]]
          [1,2,3]          | -2147483648 | 2          | [1,2]
          [1,2,3]          | 1           | 2147483647 | [2,3]
          [1,2,3]          | 3           | 1          | []
          [1,2,3]          | 1           | 0          | []
          []               | -1          | 1          | []
          """)
  void readsASliceOfAnArray(String array, int start, int count, String expected) {
    Operation.DocumentGet read =
        new Operation.DocumentGet(TRIPS, "a", "/r", false, new Operation.ArraySlice(start, count));

    assertThat(runTransaction(read, put("a", "{\"r\":" + array + "}"), read))
        .containsExactly("", "", expected);
    assertThat(runTransaction(read, put("a", "{\"r\":{}}"))).containsExactly(expected, "");
    assertThat(prepare(read).rejection().code()).isEqualTo(ErrorCode.TYPE_MISMATCH);
  }
}
