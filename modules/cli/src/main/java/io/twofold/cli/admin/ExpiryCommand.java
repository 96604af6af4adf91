package io.twofold.cli.admin;

import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.ClusterStatus;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.ExpiryStatus;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.runtime.Setting;
import io.twofold.server.json.ExpiryJson;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code twofold expiry}. */
@Command(
    name = "expiry",
    description = "Show, pause and resume the policies of table and collection set-expiry.")
public final class ExpiryCommand {
  private static final String PAUSE_NOTICE =
      "A paused expiry policy deletes nothing. Resume all with `twofold expiry resume`, or one with set-expiry.";

  static final String AFTER_HELP = "A duration such as 180d, or 'none' to remove the policy.";

  @Command(name = "status", description = "Show each policy and its progress.")
  void showStatus(@Mixin AdminOptions options) {
    ClusterStatus status = options.call(TwofoldClient::getStatus);
    options.print(ExpiryJson.encodeStatuses(status), formatStatuses(status.expiry()));
  }

  @Command(name = "pause", description = "Stop all deletions, and keep the policies.")
  void pausePolicies(@Mixin AdminOptions options) {
    changePolicies(options, new SchemaChange.PauseExpiry());
  }

  @Command(
      name = "resume",
      description = "Delete what has expired by the nodes' clocks, after a pause or a restore.")
  void resumePolicies(@Mixin AdminOptions options) {
    changePolicies(options, new SchemaChange.ResumeExpiry());
  }

  static void setPolicy(
      AdminOptions options, StoreName store, @Nullable String column, String after) {
    SchemaChange change = ExpiryJson.parseChange(store, column, after);
    Catalog catalog = options.call(client -> client.changeSchema(change));
    options.print(
        ExpiryJson.encodePolicy(catalog, store),
        describePolicy(store, catalog.mapExpiryPolicies().get(store)));
  }

  static String formatStatuses(List<ExpiryStatus> statuses) {
    TextTable text = new TextTable("EXPIRY", "AFTER", "STATE", "SCANNED", "DELETED", "SWEPT UNTIL");
    for (ExpiryStatus status : statuses) {
      text.addRow(
          status.store(),
          describePeriod(status.policy()),
          status.policy().isPaused() ? "PAUSED" : "running",
          status.scannedCount(),
          status.deletedCount(),
          status.sweptUntilMs() == 0 ? null : Instant.ofEpochSecond(status.sweptUntilMs() / 1000));
    }
    boolean isAnyPaused = statuses.stream().anyMatch(status -> status.policy().isPaused());
    return text.format() + (isAnyPaused ? "\n\n" + PAUSE_NOTICE : "");
  }

  private static void changePolicies(AdminOptions options, SchemaChange change) {
    Catalog catalog = options.call(client -> client.changeSchema(change));
    StringJoiner text = new StringJoiner("\n").setEmptyValue("No table or collection expires");
    catalog.mapExpiryPolicies().forEach((store, policy) -> text.add(describePolicy(store, policy)));
    options.print(ExpiryJson.encodePolicies(catalog), text.toString());
  }

  static String describePolicy(StoreName store, @Nullable ExpiryPolicy policy) {
    return policy == null
        ? "The records of " + store + " do not expire"
        : "The records of %s expire after %s%s"
            .formatted(store, describePeriod(policy), policy.isPaused() ? " (paused)" : "");
  }

  private static String describePeriod(ExpiryPolicy policy) {
    return Setting.formatDuration(policy.afterMs())
        + " from "
        + Objects.requireNonNullElse(policy.column(), "the last write");
  }
}
