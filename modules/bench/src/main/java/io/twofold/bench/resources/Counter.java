package io.twofold.bench.resources;

/** A quantity that only grows during the life of a process. */
enum Counter {
  CPU_SECONDS,
  CONTEXT_SWITCHES,
  ALLOCATED_BYTES,
  GC_PAUSES,
  GC_PAUSE_SECONDS,
  LOG_BYTES,
  LOG_SYNCS,
  NETWORK_BYTES,
  ELECTIONS
}
