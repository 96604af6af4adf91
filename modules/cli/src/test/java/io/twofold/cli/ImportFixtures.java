package io.twofold.cli;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Starts embedded clusters, and moves data between them with the command line. */
final class ImportFixtures {
  static final Map<String, Value> KEY = Map.of("id", Value.of(1));

  private ImportFixtures() {}

  static CommandRun runImport(EmbeddedCluster cluster, Object... arguments) {
    return CommandRun.run(
        Stream.concat(
                Stream.of("import", "--connect", cluster.getGrpcAddress()), Stream.of(arguments))
            .toArray());
  }

  static Value readAmount(EmbeddedCluster cluster) {
    Reply reply = cluster.commit(null, new Operation.RowGet("stock", KEY, false));
    return ((Result.Row) reply.results().getFirst()).columns().get("amount");
  }

  static Status getStatus(EmbeddedCluster cluster, String id) {
    return submit(cluster, new Request.GetOutcome(id)).status();
  }

  static Reply submit(EmbeddedCluster cluster, Request request) {
    return cluster.submit(request).orTimeout(30, TimeUnit.SECONDS).join();
  }

  static EmbeddedCluster startCluster(Path directory) throws IOException {
    return new EmbeddedCluster(
        EmbeddedCluster.writeConfig(directory, new ShardCounts(1, 1, 1), Settings.DEFAULTS), true);
  }

  static Path exportCluster(EmbeddedCluster cluster, Path directory) {
    Path backup = directory.resolve("backup");
    CommandRun.run("backup", "--connect", cluster.getGrpcAddress(), "--output", backup)
        .assertSuccess();
    CommandRun.run("export", "--backup", backup, "--output", directory.resolve("export"))
        .assertSuccess();
    return directory.resolve("export");
  }

  static void createTable(EmbeddedCluster cluster, String name, String... columnNames) {
    List<Column> columns =
        Stream.concat(Stream.of("id"), Stream.of(columnNames))
            .map(columnName -> Column.of(columnName, ColumnType.INT64))
            .toList();
    TableSchema schema = new TableSchema(name, List.of("id"), List.of(), columns);
    cluster.getService().changeSchema(new SchemaChange.CreateTable(schema)).join();
  }

  static EmbeddedCluster restoreCluster(Path backup, Path directory) throws IOException {
    Path configFile =
        EmbeddedCluster.writeConfig(directory, new ShardCounts(2, 1, 1), Settings.DEFAULTS);
    CommandRun.run(
            "restore",
            "--backup",
            backup,
            "--config",
            configFile,
            "--name",
            EmbeddedCluster.NODE_NAME)
        .assertSuccess();
    return new EmbeddedCluster(configFile, false);
  }

  /** Returns the numbers of rows in {@code stock} and of documents in {@code trips}. */
  static List<Integer> countRecords(EmbeddedCluster cluster) {
    List<Result> pages =
        cluster
            .commit(
                null,
                new Operation.RowScan("stock", Map.of(), Map.of(), Map.of(), 5_000, null),
                new Operation.DocumentScan("trips", "", "", "", "", 5_000, null))
            .results();
    return List.of(
        ((Result.Rows) pages.getFirst()).rows().size(),
        ((Result.Documents) pages.getLast()).documents().size());
  }

  static void changeSchema(EmbeddedCluster cluster, SchemaChange change) {
    cluster.getService().changeSchema(change).join();
  }
}
