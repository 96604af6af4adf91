package io.twofold.transfer;

/**
 * The parts of {@link io.twofold.model.StoreImport#runDigest}.
 *
 * @param data the digest of the export's data files
 * @param options the digest of {@code --replace} and {@code --run-id}
 * @param outcomes the digest of the export's outcomes, or "" if it has none
 * @param isLegacy whether release 0.3.0 or an earlier one began the run
 */
record RunDigest(String data, String options, String outcomes, boolean isLegacy) {
  private static final int PART_COUNT = 4;

  /** Returns a digest that matches no run unless {@code text} is from {@link #formatText}. */
  static RunDigest parseText(String text) {
    String[] parts = text.split("/", -1);
    return parts.length == PART_COUNT
        ? new RunDigest(parts[0], parts[1], parts[2], Boolean.parseBoolean(parts[3]))
        : new RunDigest("", "", "", false);
  }

  String formatText() {
    return "%s/%s/%s/%b".formatted(data, options, outcomes, isLegacy);
  }

  boolean isSameRun(RunDigest other) {
    return withLegacy(other.isLegacy).equals(other);
  }

  RunDigest withLegacy(boolean newIsLegacy) {
    return new RunDigest(data, options, outcomes, newIsLegacy);
  }

  RunDigest withoutOutcomes() {
    return new RunDigest(data, options, "", isLegacy);
  }
}
