package io.twofold.cli.admin;

import io.twofold.configuration.CommandException;
import io.twofold.model.AttachmentPlan;
import io.twofold.model.Catalog;
import io.twofold.model.SchemaChange;
import io.twofold.server.json.AttachmentJson;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twofold table attach}. */
@Command(
    name = "attach",
    description = "Take over existing PostgreSQL tables. Other programs can then only read them.")
@SuppressWarnings("NullAway.Init")
final class AttachTableCommand implements Runnable {
  @Parameters(
      paramLabel = "TABLE",
      description = "The table's name. With --alter or --dry-run, several.")
  private List<String> names = List.of();

  @Option(names = "--all", description = "Attach every table of the PostgreSQL schema.")
  private boolean attachesAll;

  @Option(
      names = "--managed",
      description =
          "With --all: only accept the tables that Twofold already manages, as after a move.")
  private boolean isManagedOnly;

  @Option(
      names = "--dry-run",
      description = "Print the DDL that attaching needs and the refusals, and change nothing.")
  private boolean isDryRun;

  @Option(names = "--alter", description = "Run that DDL, which 'table detach' reverts.")
  private boolean altersTables;

  @Mixin private AdminOptions options;

  @Override
  public void run() {
    if (attachesAll != names.isEmpty() || (isManagedOnly && !attachesAll)) {
      throw new CommandException("give either TABLE, or --all with an optional --managed");
    }
    if ((isDryRun || altersTables) ? isManagedOnly : names.size() > 1) {
      throw new CommandException(
          "several tables need --alter or --dry-run, and --managed takes neither");
    }
    if (isDryRun) {
      printPlan(options.call(client -> client.planAttachment(names)));
    } else if (altersTables) {
      TableCommand.printTables(options, changeSchema(new SchemaChange.AlterAndAttachTables(names)));
    } else if (attachesAll) {
      TableCommand.printTables(
          options, changeSchema(new SchemaChange.AttachAllTables(isManagedOnly)));
    } else {
      TableCommand.printTable(
          options, changeSchema(new SchemaChange.AttachTable(names.getFirst())), names.getFirst());
    }
  }

  private Catalog changeSchema(SchemaChange change) {
    return options.call(client -> client.changeSchema(change));
  }

  /** The text is SQL with comments. */
  private void printPlan(AttachmentPlan plan) {
    List<String> lines = new ArrayList<>();
    int tableCount = 0;
    int refusedCount = 0;
    for (AttachmentPlan.Group group : plan.groups()) {
      boolean isRefused = !group.refusals().isEmpty();
      tableCount += group.tables().size();
      refusedCount += isRefused ? group.tables().size() : 0;
      lines.add(
          formatComment(
              (isRefused ? "Refused: " : "Attaches: ") + String.join(", ", group.tables())));
      group.refusals().forEach(refusal -> lines.add(formatComment("  " + refusal)));
      group.statements().forEach(statement -> lines.add(statement.sql() + ";"));
    }
    lines.add(
        formatComment(
            "%d of %d tables would attach. Their rows were not checked."
                .formatted(tableCount - refusedCount, tableCount)));
    options.print(AttachmentJson.encodePlan(plan), String.join("\n", lines));
    if (refusedCount > 0) {
      throw new CommandException(
          "%d of %d tables would be refused".formatted(refusedCount, tableCount));
    }
  }

  private static String formatComment(String text) {
    return "-- " + text.replaceAll("\\R", " ");
  }
}
