package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A body that an index of the database rejects never commits (R193). */
final class DocumentDryRunTest extends ScriptedCluster {
  private static final String VALID_BODY = "{\"left\":[1]}";
  private static final String INVALID_BODY = "{\"left\":[1],\"right\":[2]}";

  @BeforeEach
  void startDatabaseCluster() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
  }

  @Test
  void rejectedBodyAbortsOnlyItsOwnTransactionOfABatch() {
    List<CompletableFuture<Reply>> replies =
        IntStream.range(0, 30)
            .mapToObj(index -> submit(createId(), createPut("k" + index, index % 3 != 0)))
            .toList();

    for (int index = 0; index < replies.size(); index++) {
      assertThat(waitFor(replies.get(index)).status())
          .isEqualTo(index % 3 != 0 ? Status.COMMITTED : Status.ABORTED);
    }
  }

  @Test
  void memberOfAGroupIsRejectedAlthoughALaterOneRepairsTheBody() {
    commit(createPut("k", true));
    submit(createId(), createSet("/other", "1"));
    List<CompletableFuture<Reply>> replies =
        IntStream.range(0, 10)
            .mapToObj(
                index -> submit(createId(), createSet("/right", index % 2 == 0 ? "[2]" : "2")))
            .toList();

    for (int index = 0; index < replies.size(); index++) {
      assertThat(waitFor(replies.get(index)).status())
          .isEqualTo(index % 2 == 0 ? Status.ABORTED : Status.COMMITTED);
    }
  }

  @Test
  void failedDryRunDecidesNothing() {
    commit(createPut("k", true));
    Runnable repair = cluster.getDocumentDatabase().failCalls(100);
    assertThat(waitFor(submit(createOneShot(ID, 300, createPut("k", false)))).status())
        .isEqualTo(Status.RETRY);
    repair.run();
    world.runFor(5_000);

    assertThat(waitFor(submit(ID, createPut("k", false))).error().code())
        .isEqualTo(ErrorCode.TYPE_MISMATCH);
  }

  private static Operation createPut(String key, boolean isValid) {
    return new Operation.DocumentPut(
        StoreKind.COLLECTION, key, isValid ? VALID_BODY : INVALID_BODY);
  }

  private static Operation createSet(String path, String json) {
    return new Operation.DocumentSet(StoreKind.COLLECTION, "k", path, json, false);
  }
}
