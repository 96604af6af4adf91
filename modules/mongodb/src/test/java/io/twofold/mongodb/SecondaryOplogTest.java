package io.twofold.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.model.InsertOneOptions;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.model.Catalog;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** A primary that has just had its initial sync lacks the start of the change stream. */
@EnabledIf("io.twofold.databases.MongoReplicaSet#isInstalled")
final class SecondaryOplogTest {
  private static final Catalog CATALOG =
      Catalog.EMPTY
          .apply(new SchemaChange.CreateCollection("intact"))
          .apply(new SchemaChange.CreateCollection("changed"));

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void gapInThePrimarysOplogIsReadFromASecondary(@TempDir Path directory) {
    try (MongoReplicaSet server =
            MongoReplicaSet.start(directory, 2, "--setParameter=enableTestCommands=1");
        MongoClient client = MongoClients.create(server.getUrl());
        MongoStore store = createStore(server)) {
      DocumentDatabase shard = store.getDatabase(ShardId.of(Role.DOCUMENT, 0));
      shard.write(CATALOG, List.of(), 0, 1).join();
      client
          .getDatabase("test")
          .getCollection("changed")
          .withWriteConcern(WriteConcern.MAJORITY)
          .insertOne(
              new Document("_id", "k"), new InsertOneOptions().bypassDocumentValidation(true));
      client
          .getDatabase("admin")
          .runCommand(
              Document.parse(
                  "{configureFailPoint: 'failCommand', mode: 'alwaysOn', data: {failCommands: ['aggregate'], errorCode: 286}}"));

      // The secondary may not know of the commit yet, and the primary fails every other poll.
      Map<Integer, String> stopped = Map.of();
      while (stopped.isEmpty()) {
        stopped =
            shard
                .findForeignWrites(CATALOG, Set.of())
                .handle((found, _) -> found == null ? Map.<Integer, String>of() : found.stopped())
                .join();
      }

      assertThat(stopped)
          .containsOnlyKeys(2)
          .extractingByKey(2)
          .asString()
          .contains("document \"k\"");
    }
  }

  private static MongoStore createStore(MongoReplicaSet server) {
    return new MongoStore(
        List.of(server.getUrl("test")),
        new MongoStore.Owner(
            "cluster", () -> "founding", ShardMap.createFounding(new ShardCounts(1, 1, 1))),
        MemoryPlan.createSimulated(Settings.DEFAULTS));
  }
}
