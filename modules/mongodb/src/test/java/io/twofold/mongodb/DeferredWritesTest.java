package io.twofold.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.json.Edit;
import io.twofold.model.ErrorCode;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
final class DeferredWritesTest extends MongoStoreContract {
  @Test
  void sizeLimitCountsBson() {
    assertThat(validate(replace("[" + "1,".repeat(2 << 20) + "1]"))).contains(ErrorCode.TOO_LARGE);
    Edit largest =
        replace("{\"a\":[],\"b\":\"" + "x".repeat(RecordFormat.MAX_BODY_SIZE - 28) + "\"}");
    assertThat(validate(largest)).isEmpty();
    write(KEY, largest);

    assertThat(write(KEY, append("/a", "1"))).isPositive();
    assertThat(validate(append("/a", "2"))).contains(ErrorCode.TOO_LARGE);
    assertThat(validate(new Edit.Delete())).isEmpty();
    startLeader();
    assertThat(read("/a")).isEqualTo("[1]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"writeConcernError: {code: 64, errmsg: 'timeout'}", "closeConnection: true"})
  void nextLeaderAppliesTheChangesOfAFailedFlushOnce(String failure) {
    write(KEY, append("/a", "1"));
    failNextWrite(failure);
    world.runUntil("the flush fails", 1_000, () -> store.findOutage() != null);

    startLeader();
    write(KEY, append("/a", "2"));

    assertThat(read("/a")).isEqualTo("[1,2]");
    assertThat(findBodies()).containsExactly(BsonDocument.parse("{_id: '1234567/12', a: [1, 2]}"));
  }

  @Test
  void deletedDocumentLeavesATombstone() {
    write(KEY, replace("{\"a\":1}"));
    write(KEY, new Edit.Delete());
    assertThat(findBodies()).containsExactly(BsonDocument.parse("{_id: '1234567/12'}"));
    startLeader();
    assertThat(read("")).isNull();
  }
}
