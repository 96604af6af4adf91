package io.twofold.databases;

import com.mongodb.MongoException;
import io.twofold.runtime.process.Ports;
import io.twofold.runtime.process.Waiting;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.Document;

/** A MongoDB replica set without authentication, on consecutive ports. Closing stops it. */
public record MongoReplicaSet(List<MongoServer> members) implements AutoCloseable {
  static final String NAME = "twofold";
  private static final int ELECTION_TIMEOUT_MS = 2_000;
  private static final int HEARTBEAT_INTERVAL_MS = 500;

  /** Describes a replica set whose members get {@code options} on their command lines. */
  public MongoReplicaSet(Path directory, int basePort, int memberCount, String... options) {
    this(
        IntStream.range(0, memberCount)
            .mapToObj(
                index ->
                    new MongoServer(
                        directory.resolve("mongodb-" + index), basePort + index, List.of(options)))
            .toList());
  }

  public static boolean isInstalled() {
    return ServerProcess.isOnPath("mongod");
  }

  /** Starts a new replica set on free ports. */
  public static MongoReplicaSet start(Path directory, int memberCount, String... options) {
    MongoReplicaSet replicaSet =
        new MongoReplicaSet(directory, Ports.findRandomFreeRange(), memberCount, options);
    replicaSet.start();
    return replicaSet;
  }

  /** Starts each stopped member, and waits for a primary. */
  public void start() {
    members.parallelStream().forEach(MongoServer::start);
    MongoServer first = members.getFirst();
    try {
      if (!first.readState().containsKey("setName")) {
        first.runCommand(new Document("replSetInitiate", createConfig()));
      }
    } catch (MongoException e) {
      throw new IllegalStateException("cannot initiate the replica set" + first.describeLog(), e);
    }
    awaitPrimary();
  }

  public String getUrl() {
    return getUrl("twofold");
  }

  public String getUrl(String databaseName) {
    return members.stream()
        .map(MongoServer::getAddress)
        .collect(Collectors.joining(",", "mongodb://", "/" + databaseName));
  }

  /** Returns the other members. */
  public MongoReplicaSet exclude(ServerProcess excluded) {
    return new MongoReplicaSet(
        members.stream().filter(member -> !member.equals(excluded)).toList());
  }

  /** Returns the primary, once there is one. No member may be paused. */
  public MongoServer awaitPrimary() {
    List<MongoServer> primaries = new ArrayList<>();
    if (!Waiting.waitUntil(ServerProcess.TIMEOUT, () -> primaries.addAll(listPrimaries()))) {
      throw new IllegalStateException(
          "none of "
              + members
              + " became primary"
              + members.stream().map(MongoServer::describeLog).collect(Collectors.joining()));
    }
    return primaries.getFirst();
  }

  @Override
  public void close() {
    members.parallelStream().forEach(MongoServer::stop);
  }

  private List<MongoServer> listPrimaries() {
    return members.stream()
        .filter(member -> member.findProcess().isPresent())
        .filter(member -> member.readState().getBoolean("isWritablePrimary"))
        .toList();
  }

  private Document createConfig() {
    List<Document> entries = new ArrayList<>();
    for (MongoServer member : members) {
      entries.add(new Document("_id", entries.size()).append("host", member.getAddress()));
    }
    return new Document("_id", NAME)
        .append("members", entries)
        .append(
            "settings",
            new Document("electionTimeoutMillis", ELECTION_TIMEOUT_MS)
                .append("heartbeatIntervalMillis", HEARTBEAT_INTERVAL_MS));
  }
}
