package io.twofold.configuration;

/** A failure whose message tells the user what to do. It is printed without a stack trace. */
public final class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
