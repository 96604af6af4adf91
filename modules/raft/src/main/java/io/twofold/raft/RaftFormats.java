package io.twofold.raft;

import io.twofold.raft.log.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the tools that copy a group's checkpoints and log need to know of their encodings. */
public final class RaftFormats {
  private static final byte[] NO_COMMAND = {};

  private RaftFormats() {}

  /** Returns the last entry that a checkpoint with {@code metadata} covers. */
  public static LogPosition decodeCheckpointPosition(byte @Nullable [] metadata) {
    return metadata == null
        ? LogPosition.ORIGIN
        : CheckpointMetadata.fromBytes(metadata).position();
  }

  /** Returns the metadata of a checkpoint with which a new group of {@code voters} starts. */
  public static byte[] encodeCheckpointMetadata(LogPosition position, List<Integer> voters) {
    return new CheckpointMetadata(position, Configuration.of(voters)).toBytes();
  }

  /** Returns what {@link StateMachine#apply} gets for an entry, or no bytes for Raft's own. */
  public static byte[] getCommand(LogEntry entry) {
    return entry.type() == EntryType.COMMAND ? entry.payload() : NO_COMMAND;
  }
}
