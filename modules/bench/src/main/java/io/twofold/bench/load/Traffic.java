package io.twofold.bench.load;

import java.util.random.RandomGenerator;

/**
 * One kind of transaction in a workload.
 *
 * @param relativeRate its arrival rate as a multiple of the phase's rate
 */
public record Traffic(double relativeRate, Sender sender, double relativeCost) {
  /** Takes a sending thread as long for each arrival as a check-in, whose cost is 1. */
  public Traffic(double relativeRate, Sender sender) {
    this(relativeRate, sender, 1);
  }

  /** Starts one transaction without blocking, and later completes its {@link Arrival}. */
  public interface Sender {
    void send(Arrival arrival, RandomGenerator random);
  }
}
