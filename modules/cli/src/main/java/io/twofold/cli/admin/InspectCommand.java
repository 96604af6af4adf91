package io.twofold.cli.admin;

import io.twofold.client.TwofoldClient;
import io.twofold.model.Inspection;
import io.twofold.server.json.RecordJson;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code twofold inspect}. */
@Command(name = "inspect", description = "Show what transactions hold and wait for.")
public final class InspectCommand {
  @Command(name = "transactions", description = "List the oldest open transactions.")
  void listTransactions(@Mixin AdminOptions options) {
    Inspection inspection = inspect(options);
    TextTable text = new TextTable("ATTEMPT", "STATE", "AGE", "AWAITS", "ID");
    for (Inspection.OpenTransaction open : inspection.transactions()) {
      text.addRow(
          open.attempt(),
          open.state(),
          TextTable.formatDuration(open.ageMs()),
          String.join(",", open.awaitedShards()),
          open.id());
    }
    print(options, inspection, Map.of("transactions", inspection.transactions()), text);
  }

  @Command(
      name = "in-doubt",
      description = "List the oldest prepared attempts that await their decision.")
  void listInDoubt(@Mixin AdminOptions options) {
    Inspection inspection = inspect(options);
    TextTable text = new TextTable("ATTEMPT", "SHARD", "AGE", "STATE", "ID");
    for (Inspection.InDoubtAttempt prepared : inspection.inDoubt()) {
      Optional<Inspection.OpenTransaction> open = inspection.findTransaction(prepared.attempt());
      text.addRow(
          prepared.attempt(),
          prepared.shard(),
          TextTable.formatDuration(prepared.ageMs()),
          open.map(Inspection.OpenTransaction::state).orElse(null),
          open.map(Inspection.OpenTransaction::id).orElse(null));
    }
    print(
        options,
        inspection,
        Map.of("in_doubt", inspection.inDoubt(), "transactions", inspection.transactions()),
        text);
  }

  @Command(
      name = "locks",
      description =
          "List the contended and the longest-held locks, with their holders and waiters.")
  void listLocks(@Mixin AdminOptions options) {
    Inspection inspection = inspect(options);
    TextTable text =
        new TextTable("KEY", "SHARD", "REQUEST", "MODE", "FOR", "ATTEMPT", "STATE", "ID");
    for (Inspection.LockedKey lock : inspection.locks()) {
      addLockRequests(text, inspection, lock, "holds", lock.holders(), lock.holderCount());
      addLockRequests(text, inspection, lock, "waits", lock.waiters(), lock.waiterCount());
      if (lock.refusalCount() > 0) {
        text.addRow(
            lock.key(), lock.shard(), "refused", "", "", lock.refusalCount() + " in all", "", "");
      }
    }
    print(
        options,
        inspection,
        Map.of("locks", inspection.locks(), "transactions", inspection.transactions()),
        text);
  }

  @Command(
      name = "hot-keys",
      description = "List the keys with the most waits and locks in the last 30 to 60 seconds.")
  void listHotKeys(@Mixin AdminOptions options) {
    Inspection inspection = inspect(options);
    TextTable text = new TextTable("KEY", "SHARD", "WAITS", "LOCKS (ESTIMATE)");
    inspection
        .hotKeys()
        .forEach(key -> text.addRow(key.key(), key.shard(), key.waitCount(), key.lockCount()));
    print(options, inspection, Map.of("hot_keys", inspection.hotKeys()), text);
  }

  @Command(name = "deadlocks", description = "List the latest deadlock victims.")
  void listDeadlocks(@Mixin AdminOptions options) {
    Inspection inspection = inspect(options);
    TextTable text = new TextTable("AGO", "VICTIM", "ID", "CAUSE");
    for (Inspection.Deadlock deadlock : inspection.deadlocks()) {
      text.addRow(
          TextTable.formatDuration(deadlock.ageMs()),
          deadlock.attempt(),
          deadlock.id(),
          deadlock.message());
    }
    print(options, inspection, Map.of("deadlocks", inspection.deadlocks()), text);
  }

  private static void addLockRequests(
      TextTable text,
      Inspection inspection,
      Inspection.LockedKey lock,
      String verb,
      List<Inspection.LockRequest> requests,
      int totalCount) {
    for (Inspection.LockRequest request : requests) {
      Optional<Inspection.OpenTransaction> open = inspection.findTransaction(request.attempt());
      text.addRow(
          lock.key(),
          lock.shard(),
          verb,
          request.mode(),
          TextTable.formatDuration(request.durationMs()),
          request.attempt(),
          open.map(Inspection.OpenTransaction::state).orElse(null),
          open.map(Inspection.OpenTransaction::id).orElse(null));
    }
    if (totalCount > requests.size()) {
      text.addRow(
          lock.key(), lock.shard(), verb, "", "", (totalCount - requests.size()) + " more", "", "");
    }
  }

  private static Inspection inspect(AdminOptions options) {
    Inspection inspection = options.call(TwofoldClient::inspect);
    if (!inspection.unansweredShards().isEmpty()) {
      System.err.println(
          "twofold: the list is incomplete; no answer from "
              + String.join(", ", inspection.unansweredShards()));
    }
    return inspection;
  }

  private static void print(
      AdminOptions options, Inspection inspection, Map<String, Object> lists, TextTable text) {
    Map<String, Object> fields = new TreeMap<>(lists);
    fields.put("unanswered_shards", inspection.unansweredShards());
    options.print(RecordJson.encode(fields), text.format());
  }
}
