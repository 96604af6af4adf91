package io.twofold.replication;

import io.twofold.model.ShardId;

/** The kinds of message receiver. An endpoint and a shard make a network address. */
public enum Endpoint {
  RAFT,
  /** Participant requests for a row or document shard. */
  PARTICIPANT,
  /** Participant responses for a coordinator shard. */
  COORDINATOR,
  /** Client requests that a gateway forwards to a coordinator shard. */
  COORDINATOR_REQUESTS,
  /** Deadlock detection, on the host of a participant or the leader of a coordinator shard. */
  DEADLOCK_PROBES,
  DOCUMENT_STORE,
  DOCUMENT_STORE_RESPONSES,
  /** Changes to the metadata shard. */
  METADATA,
  /** Diagnostic queries about a shard's attempts and locks. */
  INSPECTION,
  BACKUP,
  /** Asks whether an external database has all commits of a table or collection. */
  FLUSH_CHECK,
  /** Asks a replica of a shard that is being split about its fork. */
  FORK,
  FORK_RESPONSES,
  /** Draws from the sequences of an external database. */
  SEQUENCES;

  /** Addresses from this one up belong to the node as a whole. The first 256 are the topology's. */
  public static final int FIRST_NODE_ADDRESS = 1 << 19;

  public static final int BACKUP_NODE_ADDRESS = FIRST_NODE_ADDRESS + 256;
  public static final int FIRST_INSPECTION_NODE_ADDRESS = FIRST_NODE_ADDRESS + 512;
  public static final int FLUSH_CHECK_NODE_ADDRESS = FIRST_NODE_ADDRESS + 768;
  public static final int SEQUENCE_NODE_ADDRESS = FIRST_NODE_ADDRESS + 800;
  public static final int CHECK_PROGRESS_NODE_ADDRESS = FIRST_NODE_ADDRESS + 896;
  public static final int FIRST_GATEWAY_NODE_ADDRESS = FIRST_NODE_ADDRESS + 1_024;
  public static final int FIRST_RELAY_NODE_ADDRESS = FIRST_NODE_ADDRESS + 65_536;

  public boolean hasAddress(int address) {
    return address >> ShardId.CODE_BITS == ordinal();
  }

  public int getAddress(ShardId shard) {
    return ordinal() << ShardId.CODE_BITS | shard.code();
  }
}
