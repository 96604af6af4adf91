package io.twofold.simulation;

/**
 * The probabilities of faults for each message.
 *
 * @param delayProbability of an extra delay, during which later messages overtake
 * @param maxDelayMs bounds the extra delay, which is log-uniform
 * @param replayProbability of a second delivery
 * @param maxReplayDelayMs bounds the time until the second delivery, which is log-uniform
 */
public record NetworkFaults(
    double lossProbability,
    double delayProbability,
    long maxDelayMs,
    double replayProbability,
    long maxReplayDelayMs) {
  public static final NetworkFaults NONE = new NetworkFaults(0, 0, 0, 0, 0);

  /** A network on which every protocol should still make progress. */
  public static final NetworkFaults UNRELIABLE = new NetworkFaults(0.02, 0.05, 200, 0.03, 10_000);
}
