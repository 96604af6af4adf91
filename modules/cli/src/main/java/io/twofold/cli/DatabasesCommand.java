package io.twofold.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.twofold.configuration.CommandException;
import io.twofold.databases.LocalDatabases;
import io.twofold.runtime.process.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code bin/databases} runs once the servers' programs are on the PATH. */
@Command(
    name = "databases",
    hidden = true,
    description = "Run a PostgreSQL and a MongoDB server on loopback, for trials and tests.")
final class DatabasesCommand {
  private static final String DIRECTORY_HELP = "The directory of the servers' data and logs.";

  @Command(name = "start", description = "Start each stopped server, and print the two URLs.")
  void start(
      @Parameters(paramLabel = "DIR", description = DIRECTORY_HELP) Path directory,
      @Option(
              names = "--base-port",
              paramLabel = "P",
              description = "P for PostgreSQL, and from P+1 on for MongoDB. Default: free ports.")
          @Nullable Integer basePort,
      @Option(
              names = "--mongodb-members",
              paramLabel = "N",
              description = "The size of MongoDB's replica set, from 1 to 7. Default: 1.")
          @Nullable Integer memberCount)
      throws IOException {
    LocalDatabases databases =
        LocalDatabases.exists(directory)
            ? LocalDatabases.open(directory)
            : createDatabases(
                directory,
                basePort != null ? basePort : Ports.findRandomFreeRange(),
                Objects.requireNonNullElse(memberCount, 1));
    requireUnchanged("--base-port", basePort, databases.postgres().getPort());
    requireUnchanged("--mongodb-members", memberCount, databases.mongodb().members().size());
    databases.start();
    System.out.println(
        JsonNodeFactory.instance
            .objectNode()
            .put("row_store", databases.postgres().getUrl())
            .put("document_store", databases.mongodb().getUrl()));
  }

  @Command(name = "stop", description = "Stop the servers. Their data stays.")
  void stop(@Parameters(paramLabel = "DIR", description = DIRECTORY_HELP) Path directory)
      throws IOException {
    LocalDatabases.open(directory).close();
  }

  private static LocalDatabases createDatabases(Path directory, int basePort, int memberCount)
      throws IOException {
    if (memberCount < 1 || memberCount > 7) {
      throw new CommandException("--mongodb-members must be from 1 to 7, got " + memberCount);
    }
    if (basePort < 1 || basePort > 65_535 - memberCount) {
      throw new CommandException(
          "--base-port must be from 1 to %d, got %d".formatted(65_535 - memberCount, basePort));
    }
    return LocalDatabases.create(directory, basePort, memberCount);
  }

  private static void requireUnchanged(String option, @Nullable Integer given, int existing) {
    if (given != null && given != existing) {
      throw new CommandException(
          "%s is %d, but the existing databases were created with %d"
              .formatted(option, given, existing));
    }
  }
}
