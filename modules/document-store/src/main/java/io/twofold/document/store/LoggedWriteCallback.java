package io.twofold.document.store;

import java.util.function.LongConsumer;

/** A compare-and-set's callback whose caller can await the durability of its own log by itself. */
public interface LoggedWriteCallback extends LongConsumer {
  /**
   * Replaces {@link #accept} for a success that the store has written to the caller's log. The
   * write is not durable yet, and waits for the log entry of a later one unless the caller awaits
   * it.
   */
  void acceptLogged(long version);
}
