package io.twofold.bench.fleet;

/**
 * One telemetry reading.
 *
 * @param id the id of its check-in
 * @param sequence its position among the vehicle's readings
 * @param bits non-negative pseudo-random bits, from which its values are taken
 */
public record Reading(String id, int sequence, long bits) {
  static final int MAX_CHARGE_CENTS = 99;

  int getTrip() {
    return sequence / Fleet.READINGS_PER_TRIP;
  }

  int getChargeCents() {
    return getChargeCents(bits);
  }

  static int getChargeCents(long bits) {
    return 1 + (int) (bits % MAX_CHARGE_CENTS);
  }

  int getMeters() {
    return 1 + (int) ((bits >> 8) % 999);
  }

  /** Returns about 100 bytes of JSON. */
  String toJson() {
    return "{\"id\":\""
        + id
        + "\",\"charge\":"
        + getChargeCents()
        + ",\"meters\":"
        + getMeters()
        + ",\"lat\":52."
        + (10_000 + (bits >> 20) % 90_000)
        + ",\"lon\":13."
        + (10_000 + (bits >> 40) % 90_000)
        + "}";
  }
}
