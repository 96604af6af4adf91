package io.twofold.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twofold.databases.MongoReplicaSet;
import java.nio.file.Path;
import java.util.List;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EvictionCheckTest {
  @Test
  void warnsUntilTheServerHasTheSettings(@TempDir Path directory) {
    assumeTrue(MongoReplicaSet.isInstalled(), "MongoDB is not installed");
    try (MongoReplicaSet server =
            MongoReplicaSet.start(directory, 1, "--wiredTigerEngineConfigString=cache_overhead=8");
        MongoConnection connection = MongoConnection.open(server.getUrl("test"))) {
      assertThat(listWarnings(connection)).singleElement().asString().contains("start mongod with");

      connection.runAdminCommand(
          BsonDocument.parse(
              "{setParameter: 1, wiredTigerEngineRuntimeConfig: 'eviction_dirty_target=10'}"));
      assertThat(listWarnings(connection)).isEmpty();
    }
  }

  private static List<String> listWarnings(MongoConnection connection) {
    EvictionCheck check = new EvictionCheck(connection);
    check.checkIfDue();
    return check.listWarnings();
  }
}
