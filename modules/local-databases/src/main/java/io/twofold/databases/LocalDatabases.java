package io.twofold.databases;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.bson.Document;

/** The servers of one directory: PostgreSQL on a base port, and MongoDB on the ports after it. */
public record LocalDatabases(PostgresServer postgres, MongoReplicaSet mongodb)
    implements AutoCloseable {
  private static final String LAYOUT_FILE_NAME = "databases.json";

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(LAYOUT_FILE_NAME));
  }

  /** Records the layout of new servers. None is started. */
  public static LocalDatabases create(Path directory, int basePort, int mongodbMemberCount)
      throws IOException {
    Files.writeString(
        Files.createDirectories(directory).resolve(LAYOUT_FILE_NAME),
        new Document("base_port", basePort).append("mongodb_members", mongodbMemberCount).toJson());
    return open(directory);
  }

  public static LocalDatabases open(Path directory) throws IOException {
    if (!exists(directory)) {
      throw new IllegalArgumentException(
          "%s holds no databases; create them with `bin/databases start %s`"
              .formatted(directory, directory));
    }
    Document layout = Document.parse(Files.readString(directory.resolve(LAYOUT_FILE_NAME)));
    int basePort = layout.getInteger("base_port");
    return new LocalDatabases(
        new PostgresServer(directory.resolve("postgresql"), basePort),
        new MongoReplicaSet(directory, basePort + 1, layout.getInteger("mongodb_members")));
  }

  /** Starts each stopped server, and waits until both databases accept writes. */
  public void start() {
    postgres.start();
    mongodb.start();
  }

  public List<ServerProcess> listServers() {
    return Stream.<ServerProcess>concat(Stream.of(postgres), mongodb.members().stream()).toList();
  }

  @Override
  public void close() {
    postgres.close();
    mongodb.close();
  }
}
