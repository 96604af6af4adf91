package io.twofold.bench.load;

/** Formats the numbers of a report. */
public final class Figures {
  private Figures() {}

  /** Rounds to two decimal places. */
  public static double round(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
