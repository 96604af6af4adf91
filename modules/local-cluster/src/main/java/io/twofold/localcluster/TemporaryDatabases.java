package io.twofold.localcluster;

import io.twofold.configuration.CommandException;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.databases.LocalDatabases;
import io.twofold.databases.MongoReplicaSet;
import io.twofold.databases.PostgresServer;
import io.twofold.databases.ServerProcess;
import io.twofold.runtime.process.Ports;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A PostgreSQL server and a MongoDB replica set, removed on close or when this process exits. */
public final class TemporaryDatabases implements AutoCloseable {
  private static final int MONGODB_MEMBER_COUNT = 3;

  /** The databases take the last ports of a local cluster's range. */
  private static final int PORT_OFFSET = Ports.RANGE_LENGTH - MONGODB_MEMBER_COUNT - 1;

  private final Path directory;
  private final LocalDatabases databases;

  private TemporaryDatabases(Path directory, int clusterBasePort) throws IOException {
    this.directory = directory;
    databases =
        LocalDatabases.create(directory, clusterBasePort + PORT_OFFSET, MONGODB_MEMBER_COUNT);
  }

  public static TemporaryDatabases start(int clusterBasePort) throws IOException {
    if (!PostgresServer.isInstalled() || !MongoReplicaSet.isInstalled()) {
      throw new CommandException(
          "the PATH lacks PostgreSQL or MongoDB; add them, or run `bin/databases install`");
    }
    TemporaryDatabases temporary =
        new TemporaryDatabases(Files.createTempDirectory("twofold-databases-"), clusterBasePort);
    Runtime.getRuntime().addShutdownHook(new Thread(temporary::close, "remove-databases"));
    System.err.println("starting PostgreSQL and MongoDB in " + temporary.directory);
    temporary.databases.start();
    return temporary;
  }

  public LocalDatabases getDatabases() {
    return databases;
  }

  public DatabaseUrls getUrls() {
    return new DatabaseUrls(
        List.of(databases.postgres().getUrl()), List.of(databases.mongodb().getUrl()));
  }

  @Override
  public synchronized void close() {
    databases.listServers().forEach(ServerProcess::kill);
    try {
      Directories.deleteRecursively(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete the databases in " + directory, e);
    }
  }
}
