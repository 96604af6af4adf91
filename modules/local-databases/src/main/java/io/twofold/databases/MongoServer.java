package io.twofold.databases;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.twofold.runtime.process.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.bson.Document;

/** One member of a {@link MongoReplicaSet}. */
public final class MongoServer extends ServerProcess {
  private static final String ENGINE_OPTION = "--wiredTigerEngineConfigString=";

  /** The default targets make eviction recompress each appended document again and again. */
  private static final String EVICTION_TARGETS =
      "eviction_dirty_target=40,eviction_dirty_trigger=60,eviction_updates_target=30,eviction_updates_trigger=50";

  private final List<String> options;

  MongoServer(Path directory, int port, List<String> options) {
    super(directory, port);
    this.options = options;
  }

  /** Runs a command in this member's {@code admin} database, on a new connection. */
  public Document runCommand(Document command) {
    try (MongoClient client =
        MongoClients.create("mongodb://" + getAddress() + "/?directConnection=true")) {
      return client.getDatabase("admin").runCommand(command);
    }
  }

  String getAddress() {
    return Ports.LOOPBACK + ":" + port;
  }

  Document readState() {
    return runCommand(new Document("hello", 1));
  }

  @Override
  List<String> prepareCommand() throws IOException {
    Stream<String> command =
        Stream.of(
            "mongod",
            "--dbpath",
            Files.createDirectories(getDataDirectory()).toString(),
            "--port=" + port,
            "--bind_ip=" + Ports.LOOPBACK,
            "--nounixsocket",
            "--replSet=" + MongoReplicaSet.NAME,
            "--oplogSize=1024",
            "--quiet",
            "--slowms=1000",
            "--setParameter=shutdownTimeoutMillisForSignaledShutdown=100");
    boolean hasEngineOption = options.stream().anyMatch(option -> option.startsWith(ENGINE_OPTION));
    return Stream.concat(
            Stream.concat(command, options.stream()),
            hasEngineOption ? Stream.empty() : Stream.of(ENGINE_OPTION + EVICTION_TARGETS))
        .toList();
  }

  @Override
  boolean isAcceptingConnections() {
    return Ports.isListening(port);
  }
}
