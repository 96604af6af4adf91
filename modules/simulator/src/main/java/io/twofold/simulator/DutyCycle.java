package io.twofold.simulator;

import io.twofold.runtime.Cancellable;
import io.twofold.simulation.SimulatedNode;
import io.twofold.simulation.SimulatedWorld;

/** Pauses a machine's process for a part of each period, as CPU steal does. */
public final class DutyCycle implements Cancellable {
  private final SimulatedWorld world;
  private final SimulatedNode machine;
  private final int pauseMs;
  private final int periodMs;
  private Cancellable nextStep = () -> {};

  private DutyCycle(SimulatedWorld world, SimulatedNode machine, int pauseMs, int periodMs) {
    this.world = world;
    this.machine = machine;
    this.pauseMs = pauseMs;
    this.periodMs = periodMs;
  }

  public static DutyCycle start(
      SimulatedWorld world, SimulatedNode machine, int pauseMs, int periodMs) {
    DutyCycle cycle = new DutyCycle(world, machine, pauseMs, periodMs);
    cycle.pauseProcess();
    return cycle;
  }

  @Override
  public void cancel() {
    nextStep.cancel();
    machine.resume();
  }

  private void pauseProcess() {
    machine.pause();
    nextStep = world.schedule(pauseMs, this::resumeProcess);
  }

  private void resumeProcess() {
    machine.resume();
    nextStep = world.schedule(periodMs - pauseMs, this::pauseProcess);
  }
}
