package io.twofold.bench.resources;

/**
 * A quantity that only grows during the life of a process.
 *
 * @param metric its name in a node's {@code /metrics}, if it has one there
 * @param stage the label {@code stage}, or empty
 * @param upperBound the label {@code le} of a histogram's bucket, or 0
 */
record Counter(String metric, String stage, double upperBound) {
  static final Counter CPU_SECONDS = new Counter("cpu_seconds");
  static final Counter CONTEXT_SWITCHES = new Counter("context_switches");
  static final Counter ALLOCATED_BYTES = new Counter("jvm_threads_allocated_bytes_total");
  static final Counter GC_PAUSES = new Counter("jvm_gc_pause_seconds_count");
  static final Counter GC_PAUSE_SECONDS = new Counter("jvm_gc_pause_seconds_sum");
  static final Counter LOG_BYTES = new Counter("twofold_log_written_bytes_total");
  static final Counter LOG_SYNCS = new Counter("twofold_log_syncs_total");
  static final Counter NETWORK_BYTES = new Counter("twofold_network_sent_bytes_total");
  static final Counter ELECTIONS = new Counter("twofold_raft_elections_total");
  static final Counter LONG_ITERATIONS = new Counter("twofold_loop_long_iterations_seconds_count");
  static final Counter LONG_ITERATION_SECONDS =
      new Counter("twofold_loop_long_iterations_seconds_sum");

  Counter(String metric) {
    this(metric, "", 0);
  }
}
