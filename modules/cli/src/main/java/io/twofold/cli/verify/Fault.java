package io.twofold.cli.verify;

import java.util.EnumSet;

/** What can happen to the nodes and databases of a local cluster. */
public enum Fault {
  /** SIGKILL of one node, which restarts later. */
  KILL,
  /** SIGKILL of every node at once. */
  KILL_ALL,
  /** SIGTERM of one node, which restarts later. */
  RESTART,
  /** SIGSTOP of one node. */
  PAUSE,
  /** One node exchanges no message with the others. Its clients still reach it. */
  ISOLATE,
  /** One node hears the others, but they do not hear it. */
  MUTE,
  /** The nodes form two random sides that exchange no message. */
  PARTITION,
  /** One node exchanges no message with a random half of the others. */
  CUT,
  /** One node restarts with an empty data directory. */
  EMPTY_DISK,
  /** One node restarts with an earlier copy of its data directory. */
  OLD_DISK,
  /** One node restarts with a corrupt write-ahead log. */
  DAMAGED_LOG,
  /** The nodes of one zone exchange no message with the others. */
  CUT_ZONE,
  /** The leaders move to one zone, which is then cut off. */
  CUT_LEADER_ZONE,
  /** A shard of each role is split, and one node gets SIGKILL meanwhile. */
  SPLIT,
  /** SIGKILL of two nodes of every role. */
  KILL_TWO,
  /** One node of every role is paused, while another restarts without its sync marker. */
  PAUSE_AND_REBOOT,
  /** Two nodes of one role restart with empty data directories. */
  TWO_EMPTY_DISKS,
  /** Two nodes of one role restart with earlier copies of their data directories. */
  TWO_OLD_DISKS,
  /** The replica count falls to 3 and rises again. A node is killed during each change. */
  CHANGE_REPLICA_COUNT,
  /**
   * One node of each role is lost while all others reboot. It is expelled, returns and is replaced.
   * Once in a run.
   */
  RECOVERY,
  /** SIGKILL of PostgreSQL, or of every member of MongoDB's replica set. */
  KILL_DATABASE,
  /** A clean shutdown of PostgreSQL or of MongoDB's primary. */
  RESTART_DATABASE,
  /** SIGSTOP of PostgreSQL or of MongoDB's primary. */
  PAUSE_DATABASE,
  /** MongoDB's primary is killed or paused until another member has taken over. */
  FAIL_OVER_MONGODB,
  /** PostgreSQL is lost, and a streaming standby that lacks its last flushes is promoted. */
  PROMOTE_STANDBY,
  /**
   * A database runs on an earlier copy of its data, until every shard has repaired or reported
   * that.
   */
  OLD_DATABASE;

  boolean damagesDisk() {
    return EnumSet.of(EMPTY_DISK, OLD_DISK, DAMAGED_LOG, TWO_EMPTY_DISKS, TWO_OLD_DISKS)
        .contains(this);
  }

  public boolean needsFiveReplicas() {
    return EnumSet.range(KILL_TWO, CHANGE_REPLICA_COUNT).contains(this);
  }

  public boolean hitsDatabase() {
    return compareTo(KILL_DATABASE) >= 0;
  }
}
