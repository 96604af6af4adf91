package io.twofold.runtime.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Detects the exit of a process of this user, even if its parent has not reaped it. */
public final class Processes {
  private Processes() {}

  /**
   * A process that has exited is alive until its parent reaps it, but has no command. On Linux it
   * loses that before it detaches its shared memory, which keeps PostgreSQL from starting.
   */
  public static boolean hasExited(ProcessHandle process) {
    try {
      return !process.isAlive()
          || Files.readString(Path.of("/proc/" + process.pid() + "/status")).contains("State:\tZ");
    } catch (IOException _) {
      return process.info().command().isEmpty();
    }
  }
}
