package io.twofold.runtime.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Collectors;

/** The signals that {@link ProcessHandle} cannot send. */
public enum Signal {
  INT,
  STOP,
  CONT;

  /** Sends this signal to those of {@code processes} that still run, in their order. */
  public void sendTo(List<ProcessHandle> processes) {
    String pids =
        processes.stream().map(process -> " " + process.pid()).collect(Collectors.joining());
    if (pids.isEmpty()) {
      return;
    }
    try {
      new ProcessBuilder("sh", "-c", "kill -" + name() + pids).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot send SIG" + name() + " to" + pids, e);
    }
  }
}
