package io.twofold.mongodb;

import static io.twofold.document.store.DocumentStore.NO_ATTACHMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.external.ExternalDocumentStore.WriteMode;
import io.twofold.document.json.Edit;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.DocumentStore;
import io.twofold.model.ErrorCode;
import io.twofold.runtime.ByteKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
final class DirectWritesTest extends MongoStoreContract {
  @Override
  WriteMode getWriteMode() {
    return WriteMode.DIRECT;
  }

  @Test
  void sizeLimitCountsBsonAndTheIntent() {
    assertThat(validate(replace("[" + "1,".repeat(2 << 20) + "1]"))).contains(ErrorCode.TOO_LARGE);
    Edit largest =
        replace("{\"a\":[],\"b\":\"" + "x".repeat(RecordFormat.MAX_BODY_SIZE - 28) + "\"}");
    assertThat(validate(largest)).isEmpty();
    write(KEY, largest);

    assertThat(validate(largest)).contains(ErrorCode.TOO_LARGE);
    assertThat(write(KEY, append("/a", "1"))).isPositive();
    assertThat(validate(append("/a", "2"))).contains(ErrorCode.TOO_LARGE);
    assertThat(validate(new Edit.Delete())).isEmpty();
    byte[] intent = new byte[RecordFormat.MAX_RECORD_SIZE - RecordFormat.MAX_BODY_SIZE];
    assertThat(compareAndSet(KEY, get(KEY, null).version(), intent)).isPositive();
    startLeader();
    assertThat(read("/a")).isEqualTo("[1]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "writeConcernError: {code: 64, errmsg: 'timeout'}",
        "closeConnection: true",
        "errorCode: 8"
      })
  void failedWriteIsAConflictAndIsNotRepeated(String failure) {
    long version = write(KEY, replace("{\"a\":[]}"));
    failNextWrite(failure);

    assertThat(compareAndSet(KEY, version, NO_ATTACHMENT, append("/a", "1")))
        .isEqualTo(DocumentStore.CONFLICT);
    assertThat(store.findOutage()).isNotNull();
    assertThat(read("/a")).isEqualTo(failure.startsWith("writeConcern") ? "[1]" : "[]");
    assertThat(store.findOutage()).isNull();
  }

  @Test
  void creationThatAReplacedLeaderSendsLateFailsNoLaterWriteOfTheBatch() {
    DocumentStore replaced = store;
    long staleVersion = get(KEY, null).version();
    startLeader();
    ByteKey other = DocumentKeys.encode(1, "other");
    long version = get(KEY, null).version();
    long otherVersion = get(other, null).version();
    long late =
        this.<Long>await(
            callback ->
                replaced.compareAndSet(KEY, staleVersion, List.of(), ATTACHMENT, callback::accept));
    List<Long> results = new ArrayList<>(List.of(late));

    store.compareAndSet(KEY, version, List.of(), new byte[] {8}, results::add);
    assertThat(compareAndSet(other, otherVersion, ATTACHMENT)).isPositive();

    assertThat(results).containsExactly(DocumentStore.CONFLICT, DocumentStore.CONFLICT);
    assertThat(get(KEY, null).attachment()).isEqualTo(ATTACHMENT);
  }
}
