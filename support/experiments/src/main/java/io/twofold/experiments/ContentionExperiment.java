package io.twofold.experiments;

import static io.twofold.simulator.contention.Counters.DOCUMENTS;
import static io.twofold.simulator.contention.Counters.ROWS;
import static io.twofold.simulator.contention.Counters.addToRow;
import static java.util.Objects.requireNonNull;

import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Role;
import io.twofold.model.ShardCounts;
import io.twofold.model.Status;
import io.twofold.runtime.Invariants;
import io.twofold.runtime.Settings;
import io.twofold.simulation.SimulatedWorld;
import io.twofold.simulator.SimulatedCluster;
import io.twofold.simulator.contention.Counters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Prints the latencies and retries of open-loop traffic on one hot depot, in simulated time. It is
 * the source of the tables in journal/contention.md.
 *
 * <p>Arguments: a {@link Mix}, a seed, and any settings as {@code key=value}.
 */
final class ContentionExperiment {
  private static final long DURATION_MS = 10_000;
  private static final int TIMEOUT_MS = 1_000;
  private static final int VEHICLE_COUNT = 5_000;
  private static final long DEPOT = 0;
  private static final int DEPOT_COUNT = 75;

  enum Mix {
    /** 1,700 check-ins a second. */
    CHECK_INS,
    /** Also 85 reads of the depot and 85 reads of a vehicle's row and document. */
    READERS,
    /** Also a transaction each second that adds to the depot and then idles for 500 ms. */
    IDLE_HOLDER,
    /** 1,700 check-ins a second of one vehicle, whose document allows far fewer. */
    FLOOD,
    /**
     * One depot of the hot-depot benchmark at 120,000/s, with the latencies of a loaded cluster:
     * 5,000 check-ins a second, 50 reads, and restocks for 98% of the demand.
     */
    HOT_DEPOT,
    /**
     * 1,000 check-ins a second that read the depot for update, which is far more than it serves. So
     * the commits are as far apart as its lock is held.
     */
    EXCLUSIVE,
    /**
     * 6,500 check-ins a second on 25 depots for each shard, with the latencies of a loaded cluster,
     * and one caller that reads all depots in a closed loop.
     */
    DEPOT_REPORT
  }

  private final SimulatedWorld world;
  private final SimulatedCluster cluster;
  private final Map<String, List<Long>> latenciesUs = new TreeMap<>();
  private final Map<String, Integer> failureCounts = new TreeMap<>();

  private int idCount;

  private ContentionExperiment(long seed, Settings settings) {
    List<Role> roles = List.of(Role.COORDINATOR, Role.ROW, Role.DOCUMENT);
    world = new SimulatedWorld(seed);
    cluster =
        new SimulatedCluster(
            world,
            SimulatedCluster.createConfig(
                List.of(roles, roles, roles), new ShardCounts(2, 3, 3), 3, settings),
            1);
    cluster.waitUntilHealthy();
    Counters.createStores(cluster);
  }

  public static void main(String[] arguments) {
    Settings settings = Settings.DEFAULTS;
    for (String override : Arrays.asList(arguments).subList(2, arguments.length)) {
      int separator = override.indexOf('=');
      settings = settings.with(override.substring(0, separator), override.substring(separator + 1));
    }
    new ContentionExperiment(Long.parseLong(arguments[1]), settings).run(Mix.valueOf(arguments[0]));
  }

  private void run(Mix mix) {
    commitOperations(ROWS.write(DEPOT, mix == Mix.HOT_DEPOT ? 0 : Integer.MAX_VALUE));
    commitOperations(
        IntStream.rangeClosed(1, VEHICLE_COUNT)
            .mapToObj(vehicle -> ROWS.write(vehicle, 0))
            .toArray(Operation[]::new));
    RandomGenerator random = world.random();
    if (mix == Mix.EXCLUSIVE) {
      scheduleArrivals(
          "check-in", 1000, () -> runExclusiveCheckIn(1 + random.nextInt(VEHICLE_COUNT)));
    } else if (mix == Mix.DEPOT_REPORT) {
      scheduleDepotReport(random);
    } else {
      scheduleOneShots(mix, random);
    }
    world.runFor(DURATION_MS + 3 * TIMEOUT_MS);
    printResults();
  }

  private void scheduleOneShots(Mix mix, RandomGenerator random) {
    IntFunction<List<Operation>> checkIn =
        vehicle -> List.of(addToRow(vehicle, 1), addToRow(DEPOT, -1), DOCUMENTS.write(vehicle, 1));
    scheduleOneShotArrivals(
        "check-in",
        mix == Mix.HOT_DEPOT ? 5000 : 1700,
        () -> checkIn.apply(mix == Mix.FLOOD ? 1 : 1 + random.nextInt(VEHICLE_COUNT)));
    if (mix == Mix.HOT_DEPOT) {
      emulateLoadedCluster();
      scheduleOneShotArrivals("restock", 10, () -> List.of(addToRow(DEPOT, 490)));
    }
    if (mix != Mix.CHECK_INS && mix != Mix.FLOOD) {
      scheduleOneShotArrivals(
          "depot read", mix == Mix.HOT_DEPOT ? 50 : 85, () -> List.of(ROWS.read(DEPOT)));
      scheduleOneShotArrivals(
          "vehicle read",
          mix == Mix.HOT_DEPOT ? 250 : 85,
          () -> {
            int vehicle = 1 + random.nextInt(VEHICLE_COUNT);
            return List.of(ROWS.read(vehicle), DOCUMENTS.read(vehicle));
          });
    }
    for (long timeMs = 0; mix == Mix.IDLE_HOLDER && timeMs < DURATION_MS; timeMs += 1000) {
      world.schedule(timeMs, this::startIdleHolder);
    }
  }

  private void scheduleDepotReport(RandomGenerator random) {
    commitOperations(
        IntStream.range(0, DEPOT_COUNT)
            .mapToObj(depot -> ROWS.write(-depot, Integer.MAX_VALUE))
            .toArray(Operation[]::new));
    emulateLoadedCluster();
    scheduleOneShotArrivals(
        "check-in",
        6_500,
        () -> {
          int vehicle = 1 + random.nextInt(VEHICLE_COUNT);
          return List.of(
              addToRow(vehicle, 1),
              addToRow(-(vehicle % DEPOT_COUNT), -1),
              DOCUMENTS.write(vehicle, 1));
        });
    latenciesUs.put("report", new ArrayList<>());
    repeatDepotReport(world.nowUs() + 1000 * DURATION_MS);
  }

  private void repeatDepotReport(long endTimeUs) {
    if (world.nowUs() < endTimeUs) {
      List<Operation> reads =
          IntStream.range(0, DEPOT_COUNT).mapToObj(depot -> ROWS.read(-depot)).toList();
      CompletableFuture<Reply> reply = sendRequest(new Request.OneShot(null, reads, TIMEOUT_MS));
      recordReply("report", reply);
      reply.thenRun(() -> world.schedule(1, () -> repeatDepotReport(endTimeUs)));
    }
  }

  private void emulateLoadedCluster() {
    world.network().setLatencyUs(300, 1500);
    world.nodes().forEach(node -> node.setMaxWorkerDelayMs(4));
  }

  private void scheduleOneShotArrivals(
      String name, double perSecond, Supplier<List<Operation>> work) {
    scheduleArrivals(
        name,
        perSecond,
        () -> sendRequest(new Request.OneShot(createId(), work.get(), TIMEOUT_MS)));
  }

  private void scheduleArrivals(
      String name, double perSecond, Supplier<CompletableFuture<Reply>> transaction) {
    latenciesUs.put(name, new ArrayList<>());
    RandomGenerator random = world.random();
    for (double timeMs = 0;
        timeMs < DURATION_MS;
        timeMs += 1000 / perSecond * random.nextExponential()) {
      world.schedule((long) timeMs, () -> recordReply(name, transaction.get()));
    }
  }

  private void recordReply(String name, CompletableFuture<Reply> lastReply) {
    long startUs = world.nowUs();
    lastReply.thenAccept(
        reply -> {
          if (reply.isCommitted() || reply.status() == Status.ABORTED) {
            requireNonNull(latenciesUs.get(name)).add(world.nowUs() - startUs);
          } else {
            failureCounts.merge(name + " " + requireNonNull(reply.error()).code(), 1, Integer::sum);
          }
        });
  }

  private CompletableFuture<Reply> runExclusiveCheckIn(int vehicle) {
    return sendRequest(new Request.Begin(createId(), 0, null))
        .thenCompose(
            begun -> {
              String handle = requireNonNull(begun.handle());
              List<Operation> reads = List.of(ROWS.read(DEPOT, true));
              List<Operation> writes =
                  List.of(addToRow(vehicle, 1), ROWS.write(DEPOT, 1), DOCUMENTS.write(vehicle, 1));
              return sendRequest(new Request.Execute(handle, 1, reads, TIMEOUT_MS))
                  .thenCompose(
                      read ->
                          read.status() == Status.ACTIVE
                              ? sendRequest(new Request.Commit(handle, 2, writes, TIMEOUT_MS))
                              : CompletableFuture.completedFuture(read));
            });
  }

  private void startIdleHolder() {
    sendRequest(new Request.Begin(createId(), 500, null))
        .thenAccept(
            begun ->
                sendRequest(
                    new Request.Execute(
                        requireNonNull(begun.handle()), 1, List.of(addToRow(DEPOT, 1)), 0)));
  }

  private void printResults() {
    latenciesUs.forEach(
        (name, latencies) -> {
          Collections.sort(latencies);
          System.out.printf(
              "%s: %d/s, p50 %.1f ms, p99 %.1f ms; ",
              name,
              latencies.size() * 1000L / DURATION_MS,
              getPercentileMs(latencies, 50),
              getPercentileMs(latencies, 99));
        });
    System.out.printf(
        "retries %d, failures %s%n",
        world.getCounter("twofold.coordinator.retries"), failureCounts);
  }

  private static double getPercentileMs(List<Long> sortedLatenciesUs, int percentile) {
    return sortedLatenciesUs.isEmpty()
        ? Double.NaN
        : sortedLatenciesUs.get(sortedLatenciesUs.size() * percentile / 100) / 1000.0;
  }

  private void commitOperations(Operation... operations) {
    Reply reply =
        cluster.waitFor(
            "the setup is answered",
            sendRequest(new Request.OneShot(createId(), List.of(operations))));
    Invariants.check(reply.isCommitted(), "the setup commits");
  }

  private CompletableFuture<Reply> sendRequest(Request request) {
    return cluster.hosts().getFirst().node().transactions().submit(request);
  }

  private String createId() {
    return "transaction-" + ++idCount;
  }
}
