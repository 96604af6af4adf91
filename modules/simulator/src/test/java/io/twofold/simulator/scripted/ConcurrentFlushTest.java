package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R141: a document shard reads its database while it flushes. */
final class ConcurrentFlushTest extends ScriptedCluster {
  private static final Operation GET =
      new Operation.DocumentGet(StoreKind.COLLECTION, "trip", "", false, null);

  @BeforeEach
  void storeFirstBody() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    commit(put("\"first\""));
    world.runFor(1_500);
  }

  @Test
  void readThatAFlushOvertakesIsRepeated() {
    // The delay varies, since a check for foreign writes can keep the flush waiting instead.
    for (int round = 0; round < 4; round++) {
      String body = "\"body " + round + "\"";
      commit(put(body));
      cluster.getDocumentDatabase().setReadDurationMs(200);
      assertThat(commit(GET).results().toString()).contains(body);

      cluster.getDocumentDatabase().setReadDurationMs(0);
      commit(put("\"other\""));
      world.runFor(1_500 + 130 * round);
    }
  }

  @Test
  void slowFlushDelaysNoReadOfAnotherDocument() {
    cluster.getDocumentDatabase().setWriteDurationMs(1_500);
    // Enough documents for every shard to have one.
    commit(
        IntStream.range(0, 50)
            .mapToObj(index -> new Operation.DocumentPut(StoreKind.COLLECTION, "k" + index, "1"))
            .toArray(Operation[]::new));
    world.runFor(200);
    CompletableFuture<Reply> read = submit(createId(), GET);
    world.runFor(200);

    assertThat(read).isDone();
    assertThat(read.join().results().toString()).contains("first");
  }

  private static Operation put(String json) {
    return new Operation.DocumentPut(StoreKind.COLLECTION, "trip", json);
  }
}
