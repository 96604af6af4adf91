package io.twofold.coordinator;

import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Role;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TransactionError;
import io.twofold.runtime.ByteBudget;
import io.twofold.runtime.ByteWriter;
import io.twofold.transaction.Command;
import io.twofold.transaction.Probe;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits the last step of an attempt whose writes may need probes (R160). The first half runs the
 * client's commands, and has the written shards list their probes. The second runs those and
 * prepares.
 */
final class ProbeRound {
  /** Plus the shard's code, the operation index of a command that lists probes. */
  private static final int FIRST_LIST_INDEX = Limits.MAX_OPERATIONS + 1;

  /** The operation index of a probe for a write of an earlier step. */
  private static final int EARLIER_STEP_INDEX = Limits.MAX_OPERATIONS;

  /** Above the index and the length that precede a command. */
  private static final int FRAMING_BYTES = 6;

  private static final TransactionError OVERSIZE_PROBES =
      new TransactionError(
          ErrorCode.TOO_LARGE,
          "the checks of unique values and foreign keys exceed %d bytes on all shards; write fewer rows in one transaction"
              .formatted(Limits.MAX_REQUEST_BYTES));

  private final Attempt attempt;
  private final Coordinator coordinator;
  private final Map<Integer, byte[]> listCommandsByShardCode = new TreeMap<>();
  private final List<ShardResult> reports = new ArrayList<>();
  private final List<ShardResult> clientResults = new ArrayList<>();

  /** Holds the memory of {@link #clientResults} and {@link #reports}. */
  private @Nullable StepResults firstResults;

  /** What a retry runs before its commands (R167), or null. */
  private @Nullable Work orderingWork;

  private long probeBytes;
  private long reservedBytes;
  private boolean isListing;
  private boolean isProbing;

  private record ShardProbe(Role role, Probe probe) {
    List<ShardId> locateShards(ShardMap shardMap) {
      byte[] key = probe.routingKey();
      return key == null
          ? shardMap.listShards(role)
          : List.of(shardMap.locateKey(role, key, 0, key.length));
    }
  }

  private static final class CommandList {
    final ByteWriter commands = new ByteWriter();
    int count;
  }

  ProbeRound(Attempt attempt, Coordinator coordinator) {
    this.attempt = attempt;
    this.coordinator = coordinator;
  }

  void addRequests(List<ProbeRequest> requests) {
    requests.forEach(
        request -> listCommandsByShardCode.put(request.shardCode(), request.listCommand()));
  }

  /** Returns the first half of the step that runs {@code lastWork}. */
  Work startListing(Work lastWork) {
    isListing = true;
    Map<Integer, List<Command>> commandsByShardCode = new TreeMap<>();
    listCommandsByShardCode.forEach(
        (code, command) ->
            commandsByShardCode.put(code, List.of(new Command(FIRST_LIST_INDEX + code, command))));
    return lastWork.appendReads(lastWork.catalogVersion(), commandsByShardCode);
  }

  boolean isListing() {
    return isListing;
  }

  /** Returns whether the first half has ended, whose results are {@link #getClientResults}. */
  boolean isProbing() {
    return isProbing;
  }

  List<ShardResult> getClientResults() {
    return clientResults;
  }

  /**
   * Takes over the {@code results} of the first half. Passes the second half to {@code runner}, or
   * ends the attempt.
   */
  void startProbing(@Nullable StepResults results, long boundVersion, Consumer<Work> runner) {
    isListing = false;
    isProbing = true;
    probeBytes = 0;
    firstResults = results;
    long version = boundVersion;
    for (ShardResult result : results == null ? List.<ShardResult>of() : results.getCollected()) {
      if (result.operationIndex() < FIRST_LIST_INDEX) {
        clientResults.add(result);
      } else {
        reports.add(result);
        version = Math.max(version, Probe.decodeCatalogVersion(result.bytes()));
      }
    }
    long requiredVersion = version;
    coordinator.minCatalogVersion.awaitCatalog(
        requiredVersion,
        attempt.getDeadlineMs(),
        () -> {
          if (isProbing) {
            routeProbes(requiredVersion, runner);
          }
        });
  }

  @Nullable Work getOrderingWork() {
    return orderingWork;
  }

  /** Returns the error of a participant as the client sees it. */
  static TransactionError toClientError(TransactionError error) {
    return error.operationIndex() < EARLIER_STEP_INDEX
        ? error
        : new TransactionError(error.code(), error.message());
  }

  /** Frees the memory of an attempt that has ended. */
  void close() {
    isProbing = false;
    if (firstResults != null) {
      firstResults.release();
    }
    coordinator.resultMemory.release(reservedBytes);
    reservedBytes = 0;
  }

  /** One shard map routes all probes, and a shard that has split since refuses them (R60). */
  private void routeProbes(long requiredVersion, Consumer<Work> runner) {
    Catalog catalog = coordinator.minCatalogVersion.getLocalCatalog();
    if (catalog.version() < requiredVersion) {
      attempt.transaction.onRefused(
          new TransactionError(
              ErrorCode.UNAVAILABLE,
              "the transaction's coordinator has not received the current schemas within the timeout"));
      return;
    }
    ShardMap shardMap = catalog.getShardMap(coordinator.foundingMap);
    ShardProbe orderingLock =
        decodeReports(
            listed ->
                probeBytes +=
                    (long) listed.locateShards(shardMap).size()
                        * (listed.probe().command().length + FRAMING_BYTES));
    if (probeBytes > Limits.MAX_REQUEST_BYTES) {
      attempt.transaction.onRejected(OVERSIZE_PROBES);
      return;
    }
    if (!coordinator.resultMemory.tryReserve(probeBytes, ByteBudget.Priority.ofSize(probeBytes))) {
      attempt.transaction.onRefused(
          new TransactionError(
              ErrorCode.OVERLOADED,
              "the checks of constraints fill buffer_budget on the coordinator node"));
      return;
    }
    reservedBytes = probeBytes;
    if (orderingLock != null) {
      int shardCode = orderingLock.locateShards(shardMap).getFirst().code();
      Command lock = new Command(EARLIER_STEP_INDEX, orderingLock.probe().command());
      orderingWork = Work.NONE.appendReads(catalog.version(), Map.of(shardCode, List.of(lock)));
    }
    runner.accept(encodeProbes(catalog.version(), shardMap));
  }

  /** Keeps no object for a probe, since there may be millions. */
  private Work encodeProbes(long catalogVersion, ShardMap shardMap) {
    Map<Integer, CommandList> listsByShardCode = new TreeMap<>();
    decodeReports(
        listed -> {
          Probe probe = listed.probe();
          int index = probe.operationIndex() < 0 ? EARLIER_STEP_INDEX : probe.operationIndex();
          for (ShardId shard : listed.locateShards(shardMap)) {
            CommandList list =
                listsByShardCode.computeIfAbsent(shard.code(), _ -> new CommandList());
            new Command(index, probe.command()).encode(list.commands);
            list.count++;
          }
        });
    ByteWriter parts = new ByteWriter();
    listsByShardCode.forEach(
        (shardCode, list) -> {
          int offset = Work.beginPart(parts, shardCode, false);
          Work.endPart(parts.writeVarint(list.count).writeRaw(list.commands), offset);
        });
    return Work.ofReads(catalogVersion, parts.toByteArray());
  }

  /** Passes each probe to {@code action}, and returns the first ordering lock. */
  private @Nullable ShardProbe decodeReports(Consumer<ShardProbe> action) {
    ShardProbe orderingLock = null;
    for (ShardResult report : reports) {
      Role role = ShardId.fromCode(report.operationIndex() - FIRST_LIST_INDEX).role();
      Probe lock =
          Probe.decodeReport(report.bytes(), probe -> action.accept(new ShardProbe(role, probe)));
      if (orderingLock == null && lock != null) {
        orderingLock = new ShardProbe(role, lock);
      }
    }
    return orderingLock;
  }
}
