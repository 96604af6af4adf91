package io.twofold.simulator;

/** The kinds of fault, and of concurrent operator action, that {@link FaultInjector} draws from. */
enum Fault {
  CRASH,
  RESTART,
  CRASH_DURING_DISK_OPERATION,
  CRASH_ALL,
  PAUSE,
  CLOCK_JUMP,
  ISOLATE,
  PARTITION,
  ONE_WAY_PARTITION,
  UNRELIABLE_NETWORK,
  HOLD_MESSAGES,
  REPLAY_MESSAGES,
  DEPOSE_LEADER,
  STALE_LEADER,
  SLOW_DISK,
  FULL_DISK,
  FAILED_FSYNC,
  EMPTY_DISK,
  OLD_DISK,
  HOST_MOVE,
  BIT_ROT,
  ADD_COLUMN,
  BACKUP_CUT,
  ADD_NODES,
  DRAIN_NODE,
  REMOVE_NODE
}
