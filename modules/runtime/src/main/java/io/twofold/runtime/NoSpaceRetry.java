package io.twofold.runtime;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a step of a node's start for as long as it fails for lack of disk space. */
public final class NoSpaceRetry {
  private static final Logger LOG = LoggerFactory.getLogger(NoSpaceRetry.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  public interface Step<T> {
    T run() throws IOException;
  }

  private NoSpaceRetry() {}

  public static <T> T runStep(Step<T> step) throws IOException {
    for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
      try {
        return step.run();
      } catch (IOException e) {
        if (!Disk.isNoSpaceError(e) || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        if (isFirstAttempt) {
          LOG.warn(
              "the start waits for space in the data directory and in {}: {}",
              System.getProperty("java.io.tmpdir"),
              e.getMessage());
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }
}
