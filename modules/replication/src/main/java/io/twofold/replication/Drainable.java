package io.twofold.replication;

/** A participant whose attempts must all end before its shard is split (R62). */
public interface Drainable {
  /** Ends the unprepared attempts and refuses new ones, or admits them again. */
  void setDraining(boolean isDraining);

  int getAttemptCount();

  /** Asks the coordinators to end each prepared attempt that still waits for another shard. */
  void preemptAttempts();
}
