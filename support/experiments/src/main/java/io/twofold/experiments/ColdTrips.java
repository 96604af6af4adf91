package io.twofold.experiments;

import io.twofold.client.TwofoldClient;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Loads trips of 100 readings into a running cluster, or times single calls on distinct ones, for
 * journal/cold-tier.md. Arguments: {@code HOST:PORT load TRIP_COUNT} or {@code HOST:PORT get|append
 * TRIP_COUNT CALL_COUNT SEED}. Every get is compared with the trip that was loaded.
 */
public final class ColdTrips {
  private static final String COLLECTION = "history";
  private static final int BATCH_TRIP_COUNT = 100;

  /** Is prime, so its multiples visit distinct trips. */
  private static final long TRIP_STRIDE = 1_000_003;

  private ColdTrips() {}

  public static void main(String[] arguments) {
    int tripCount = Integer.parseInt(arguments[2]);
    try (TwofoldClient client = TwofoldClient.connect(List.of(arguments[0]))) {
      if (arguments[1].equals("load")) {
        loadTrips(client, tripCount);
        return;
      }
      long firstIndex = Long.parseLong(arguments[4]);
      long[] durationsNs = new long[Integer.parseInt(arguments[3])];
      for (int index = 0; index < durationsNs.length; index++) {
        int trip = (int) ((firstIndex + index) * TRIP_STRIDE % tripCount);
        durationsNs[index] = timeCall(client, trip, arguments[1].equals("get"));
      }
      printPercentiles(arguments[1], durationsNs);
    }
  }

  private static void loadTrips(TwofoldClient client, int tripCount) {
    client.createCollection(COLLECTION);
    IntConsumer loadBatch =
        batch ->
            commit(
                client,
                IntStream.range(0, BATCH_TRIP_COUNT)
                    .map(index -> batch * BATCH_TRIP_COUNT + index)
                    .mapToObj(
                        trip ->
                            new Operation.DocumentPut(
                                COLLECTION, formatKey(trip), formatTrip(trip)))
                    .toArray(Operation[]::new));
    IntStream.range(0, tripCount / BATCH_TRIP_COUNT).parallel().forEach(loadBatch);
  }

  private static long timeCall(TwofoldClient client, int trip, boolean isGet) {
    List<Result> expected = List.of(new Result.Document(formatTrip(trip)));
    long startNs = System.nanoTime();
    if (!isGet) {
      commit(
          client,
          new Operation.DocumentAppend(COLLECTION, formatKey(trip), "/route/readings", "1", false));
    } else if (!client
        .read(new Operation.DocumentGet(COLLECTION, formatKey(trip), "", false))
        .equals(expected)) {
      throw new IllegalStateException("trip " + formatKey(trip) + " differs from the loaded one");
    }
    return System.nanoTime() - startNs;
  }

  /** The first third warms the processes up. */
  private static void printPercentiles(String call, long[] durationsNs) {
    long[] sorted = Arrays.stream(durationsNs).skip(durationsNs.length / 3).sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "%s: p50 %.2f ms, p99 %.2f ms%n",
        call,
        sorted[sorted.length / 2] / 1e6,
        sorted[sorted.length * 99 / 100] / 1e6);
  }

  private static void commit(TwofoldClient client, Operation... operations) {
    if (!client.transact(UUID.randomUUID().toString(), operations).isCommitted()) {
      throw new IllegalStateException("a write did not commit");
    }
  }

  private static String formatKey(int trip) {
    return (1_000_000 + trip / 20) + "/" + (1_000 + trip % 20);
  }

  private static String formatTrip(int trip) {
    SplittableRandom random = new SplittableRandom(trip);
    StringJoiner text = new StringJoiner(",", "{\"route\":{\"readings\":[", "]}}");
    long timeMs = 1_799_000_000_000L + trip * 5_000_000L;
    for (int index = 0; index < 100; index++) {
      timeMs += random.nextInt(49_000, 51_000);
      text.add(
          "{\"id\":\"89mevtm-"
              + (1_000_000 + trip / 20)
              + "/"
              + (100_000 + trip % 20 * 100 + index)
              + "@"
              + timeMs
              + "\",\"charge\":"
              + random.nextInt(1, 100)
              + ",\"meters\":"
              + random.nextInt(1, 1_000)
              + ",\"lat\":52."
              + random.nextInt(10_000, 100_000)
              + ",\"lon\":13."
              + random.nextInt(10_000, 100_000)
              + "}");
    }
    return text.toString();
  }
}
