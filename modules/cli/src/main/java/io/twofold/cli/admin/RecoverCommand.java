package io.twofold.cli.admin;

import io.twofold.model.ClusterChange;
import io.twofold.model.ClusterStatus;
import io.twofold.server.json.StatusJson;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code twofold cluster recover}. */
@Command(
    name = "recover",
    description = {
      "Resume a cluster that waits for nodes which will not return.",
      "It first checks that the other nodes hold no partial transaction, and otherwise changes nothing."
    })
@SuppressWarnings("NullAway.Init")
public final class RecoverCommand implements Runnable {
  @Option(
      names = "--expel",
      split = ",",
      paramLabel = "NODE",
      description = "Every member that does not answer. None of them can rejoin.")
  private List<String> expelledNames = new ArrayList<>();

  @Option(
      names = "--salvage",
      description =
          "If the check fails, make the cluster serve only `twofold backup` of what is left, for good.")
  private boolean allowsSalvage;

  @Mixin private AdminOptions options;

  @Spec private CommandSpec spec;

  @Override
  public void run() {
    if (expelledNames.isEmpty() && !allowsSalvage) {
      throw new ParameterException(spec.commandLine(), "Missing required option: '--expel=NODE'");
    }
    ClusterChange change =
        new ClusterChange.Recover(
            expelledNames.stream().map(String::strip).toList(), allowsSalvage);
    ClusterStatus status = options.call(client -> client.changeCluster(change));
    if (status.nodes().stream()
        .anyMatch(node -> node.warnings().contains(ClusterStatus.UNREAD_ARCHIVE_WARNING))) {
      spec.commandLine().getErr().println("WARNING " + ClusterStatus.UNREAD_ARCHIVE_WARNING);
    }
    List<String> lines = new ArrayList<>(describeRecovery(status.recovery()));
    if (!status.recovery().isSalvaged()) {
      lines.add(
          "The shards resume. Add nodes to replace the expelled ones, and then run `twofold cluster wait`.");
    }
    options.print(StatusJson.encodeRecovery(status), String.join("\n", lines));
  }

  /** Returns no line for a cluster that has had no recovery. */
  static List<String> describeRecovery(ClusterStatus.Recovery recovery) {
    List<String> lines = new ArrayList<>();
    if (recovery.epoch() > 0) {
      lines.add("epoch: " + recovery.epoch());
    }
    if (!recovery.expelledNodes().isEmpty()) {
      lines.add("expelled nodes: " + String.join(", ", recovery.expelledNodes()));
    }
    recovery.losses().forEach(loss -> lines.add("LOSS " + loss));
    if (recovery.isSalvaged()) {
      lines.add("WARNING " + ClusterStatus.SALVAGE_WARNING);
    }
    return lines;
  }
}
