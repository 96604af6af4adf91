package io.twofold.cli.admin;

import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.server.json.AttachmentJson;
import io.twofold.server.json.SchemaJson;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twofold table detach}. */
@Command(
    name = "detach",
    description =
        "Hand tables back to their owner in PostgreSQL, with all committed rows and their constraints.")
@SuppressWarnings("NullAway.Init")
final class DetachTableCommand implements Runnable {
  @Parameters(
      paramLabel = "TABLE",
      description =
          "The tables. A foreign key is enforced again once both of its tables are detached.")
  private List<String> givenNames = List.of();

  @Option(names = "--all", description = "Detach every table of the cluster.")
  private boolean detachesAll;

  @Mixin private AdminOptions options;

  @Override
  public void run() {
    if (detachesAll != givenNames.isEmpty()) {
      throw new CommandException("give either TABLE... or --all");
    }
    if (givenNames.size() == 1) {
      String name = givenNames.getFirst();
      String notice = detachTables(new SchemaChange.DetachTable(name), givenNames);
      options.print(SchemaJson.encodeName(name), "Detached table " + name + notice);
      return;
    }
    List<String> names =
        detachesAll
            ? List.copyOf(options.call(TwofoldClient::getCatalog).tables().keySet())
            : givenNames;
    String notice =
        names.isEmpty() ? "" : detachTables(new SchemaChange.DetachTables(names), names);
    options.print(
        AttachmentJson.encodeTableNames(names),
        "Detached %d tables".formatted(names.size()) + notice);
  }

  private String detachTables(SchemaChange change, List<String> names) {
    return DetachCommands.detachStores(
        options, change, names.stream().map(StoreName::ofTable).toList());
  }
}
