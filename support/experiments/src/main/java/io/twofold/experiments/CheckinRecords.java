package io.twofold.experiments;

import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/** The keys and values that check-ins write to one shard. */
final class CheckinRecords {
  private static final int READINGS_PER_TRIP = 100;

  enum Workload {
    ROWS,
    TIMED_OUTCOMES,
    UNTIMED_OUTCOMES,
    DOCUMENTS
  }

  private final Workload workload;
  private final int operationsPerMs;
  private final SplittableRandom random;
  private final int[] sequences;
  private long operationCount;

  CheckinRecords(
      Workload workload, int vehicleCount, int operationsPerMs, SplittableRandom random) {
    this.workload = workload;
    this.operationsPerMs = operationsPerMs;
    this.random = random;
    this.sequences = new int[vehicleCount];
  }

  int getVehicleCount() {
    return sequences.length;
  }

  /** Makes the writes of a vehicle's next check-in. */
  void write(int vehicle, BiConsumer<byte[], ByteSlice> put, BiConsumer<byte[], ByteSlice> append) {
    operationCount++;
    byte[] key = createKey(1, vehicle);
    switch (workload) {
      case ROWS -> put.accept(key, createValue(6, 20));
      case TIMED_OUTCOMES, UNTIMED_OUTCOMES -> put.accept(key, createValue(20, 28));
      case DOCUMENTS -> {
        put.accept(key, createValue(2, 30));
        (sequences[vehicle] % READINGS_PER_TRIP == 0 ? put : append)
            .accept(createKey(2, vehicle), createReading(vehicle));
      }
    }
    sequences[vehicle]++;
  }

  /** Gives half of the operations to 3% of the vehicles. */
  int chooseVehicle() {
    return random.nextBoolean()
        ? 33 * random.nextInt(sequences.length / 33)
        : random.nextInt(sequences.length);
  }

  byte[] createKey(int keyspace, int vehicle) {
    ByteWriter key = new ByteWriter().writeByte(keyspace);
    switch (workload) {
      case ROWS -> key.writeByte(7).writeLong(vehicle);
      case TIMED_OUTCOMES ->
          key.writeLong(operationCount / operationsPerMs + random.nextInt(30))
              .writeRaw(createId(vehicle));
      case UNTIMED_OUTCOMES -> key.writeRaw(createId(vehicle));
      case DOCUMENTS ->
          key.writeByte(7)
              .writeRaw(toBytes(vehicle + "/" + sequences[vehicle] / READINGS_PER_TRIP));
    }
    return key.toByteArray();
  }

  private byte[] createId(int vehicle) {
    return toBytes("89kse1d-" + vehicle + "-" + sequences[vehicle]);
  }

  private ByteSlice createReading(int vehicle) {
    return ByteSlice.of(
        toBytes(
            "{\"id\":\"89kse1d-"
                + vehicle
                + "-"
                + sequences[vehicle]
                + "@"
                + (1_799_337_129_193L + operationCount / 6)
                + "\",\"charge\":"
                + random.nextInt(100)
                + ",\"meters\":"
                + random.nextInt(1000)
                + ",\"lat\":52."
                + random.nextInt(10_000, 100_000)
                + ",\"lon\":13."
                + random.nextInt(10_000, 100_000)
                + "}"));
  }

  ByteSlice createValue(int randomLength, int length) {
    byte[] randomPart = new byte[randomLength];
    random.nextBytes(randomPart);
    return ByteSlice.of(Arrays.copyOf(randomPart, length));
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
