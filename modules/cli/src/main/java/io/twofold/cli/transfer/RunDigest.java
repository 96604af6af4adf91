package io.twofold.cli.transfer;

/**
 * The parts of {@link io.twofold.model.StoreImport#runDigest}.
 *
 * @param data the digest of the export's data files
 * @param options the digest of {@code --replace} and {@code --run-id}
 * @param outcomes the digest of the last outcomes imported with the store, or "" if it has none
 * @param hasOwnOutcomes whether those came with {@code data}, not with an earlier import
 * @param isLegacy whether release 0.3.0 or an earlier one began the run
 */
record RunDigest(
    String data, String options, String outcomes, boolean hasOwnOutcomes, boolean isLegacy) {
  private static final int PART_COUNT = 5;

  /** Returns a digest that matches no run unless {@code text} is from {@link #formatText}. */
  static RunDigest parseText(String text) {
    String[] parts = text.split("/", -1);
    return parts.length == PART_COUNT
        ? new RunDigest(
            parts[0],
            parts[1],
            parts[2],
            Boolean.parseBoolean(parts[3]),
            Boolean.parseBoolean(parts[4]))
        : new RunDigest("", "", "", false, false);
  }

  String formatText() {
    return "%s/%s/%s/%b/%b".formatted(data, options, outcomes, hasOwnOutcomes, isLegacy);
  }

  /** An export without its outcomes counts as the same export. */
  boolean hasSameExport(RunDigest other) {
    return data.equals(other.data)
        && (!hasOwnOutcomes || !other.hasOwnOutcomes || outcomes.equals(other.outcomes));
  }

  boolean isSameRun(RunDigest other) {
    return hasSameExport(other) && options.equals(other.options);
  }

  RunDigest toLegacyDigest() {
    return new RunDigest(data, options, outcomes, hasOwnOutcomes, true);
  }

  /** Returns this digest with the outcomes of {@code other}, unless it has its own. */
  RunDigest inheritOutcomes(RunDigest other) {
    return hasOwnOutcomes || other.outcomes.isEmpty()
        ? this
        : new RunDigest(
            data, options, other.outcomes, other.hasOwnOutcomes && hasSameExport(other), isLegacy);
  }
}
