package io.twofold.simulator.scripted;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.document.json.Edit;
import io.twofold.document.store.DocumentFormat;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import io.twofold.runtime.ByteSlice;
import io.twofold.storage.CheckpointWriter;
import io.twofold.storage.CheckpointWriter.RecordType;
import io.twofold.storage.Database;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Replicas with a body record whose start release 0.1.0 or 0.2.0 has lost. */
class LostBodyTest extends RestorableCluster {
  enum Remainder {
    NONE(RecordType.DELETE, ""),
    APPEND(RecordType.PUT, new String(new Edit.Append("", "1".getBytes(UTF_8)).toBytes(), UTF_8)),
    REPEATED_APPEND(RecordType.PUT, "\200\0011");

    final RecordType type;
    final String record;

    Remainder(RecordType type, String record) {
      this.type = type;
      this.record = record;
    }
  }

  @ParameterizedTest
  @EnumSource
  void damagedLeaderCopiesTheShardFromAPeer(Remainder remainder) throws IOException {
    startDamagedCluster(StoreKind.DOCUMENTS, remainder, 1);

    assertThat(readDocument().status()).isEqualTo(Status.RETRY);
    cluster.waitUntilSettled();

    assertThat(getLeader(first.shard()).id())
        .isEqualTo(listReplicaNodeIds(first.shard()).getFirst());
    assertThat(readCounts(first)).containsExactly(3L);
    takeBackup("repaired");
  }

  @ParameterizedTest
  @EnumSource
  void backupFailsWithTheDocumentsName(Remainder remainder) throws IOException {
    startDamagedCluster(StoreKind.DOCUMENTS, remainder, 3);

    assertThatThrownBy(() -> takeBackup("damaged")).hasMessageContaining(getExpectedMessage());
  }

  @ParameterizedTest
  @CsvSource({"DOCUMENTS,NONE", "DOCUMENTS,REPEATED_APPEND", "DOCUMENTS_AT_COORDINATOR,APPEND"})
  void readsFailUntilADocumentWithoutAnIntactCopyIsReplaced(StoreKind kind, Remainder remainder)
      throws IOException {
    startDamagedCluster(kind, remainder, 3);

    // Each replica tries one repair first.
    for (int index = 0; index < 3; index++) {
      assertThat(readDocument().status()).isNotEqualTo(Status.COMMITTED);
      cluster.waitUntilSettled();
    }
    Reply reply = readDocument();
    assertThat(reply.status()).isEqualTo(Status.RETRY);
    assertThat(reply.error().message()).contains(getExpectedMessage());

    commit(new Operation.DocumentPut(StoreKind.COLLECTION, Long.toString(first.key()), "[1]"));
    assertThat(readCounts(first)).containsExactly(1L);
    takeBackup("replaced");
  }

  private Reply readDocument() {
    return call(createOneShot(null, 3_000, first.read()));
  }

  private String getExpectedMessage() {
    return "document '%s' of collection lists has lost its body".formatted(first.key());
  }

  /** Damages the first {@code replicaCount} replicas, starting with the preferred leader. */
  private void startDamagedCluster(StoreKind kind, Remainder remainder, int replicaCount)
      throws IOException {
    startCluster(kind);
    commit(first.increment(), first.increment(), first.increment());
    int collectionId =
        waitFor(getService().getCatalog()).collections().get(StoreKind.COLLECTION).id();
    byte[] key =
        DocumentFormat.toRecordKey(
            DocumentFormat.BODY_KEYSPACE,
            DocumentKeys.encode(collectionId, Long.toString(first.key())));
    takeBackup("intact");
    restoreDisks(List.of());
    for (int nodeId : listReplicaNodeIds(first.shard()).subList(0, replicaCount)) {
      try (Database database =
              cluster.hosts().get(nodeId).engine().openDatabase(first.shard().toString());
          CheckpointWriter writer = database.beginUpdate(List.of(), false)) {
        writer.write(
            remainder.type, ByteSlice.of(key), ByteSlice.of(remainder.record.getBytes(ISO_8859_1)));
        writer.commit();
      }
    }
    startAllNodes();
    cluster.waitUntilSettled();
  }
}
