package io.twofold.simulation;

import java.io.IOException;

/** A disk failure that a test asked for. A node may halt because of it without failing the run. */
public final class InjectedDiskException extends IOException {
  public InjectedDiskException(String message) {
    super(message);
  }

  /** Returns whether {@code failure} or one of its causes was injected. */
  public static boolean isCauseOf(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof InjectedDiskException) {
        return true;
      }
    }
    return false;
  }
}
