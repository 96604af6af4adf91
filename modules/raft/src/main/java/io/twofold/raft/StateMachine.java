package io.twofold.raft;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replicated state of one replica. All calls and callbacks run on the replica's loop. */
public interface StateMachine {
  /** Returns the metadata of the newest durable checkpoint, or null if there is none. */
  byte @Nullable [] getCheckpointMetadata();

  /** Returns false while applying must pause because checkpoints are behind. Raft polls it. */
  boolean canApply();

  /** Raft polls it. */
  default Inheritance getInheritance() {
    return Inheritance.NONE;
  }

  /** Applies a committed command. Indexes ascend, and skip Raft's own entries. */
  void apply(long index, byte[] command);

  /** Signals that this replica leads {@code term} and has applied an entry of that term. */
  void onLeadershipAcquired(long term);

  /**
   * Returns whether a planned handover may end the leadership now. Raft repeats the call until it
   * may or the handover is abandoned, and the result must become true within a bounded time.
   */
  default boolean prepareHandover() {
    return true;
  }

  /** Ends a leadership, before any entry of a later term is applied. */
  void onLeadershipLost();

  /** Returns whether enough state is dirty to justify a checkpoint. Raft polls it. */
  boolean needsCheckpoint();

  /**
   * Makes everything applied so far durable, atomically with {@code metadata}, which is Raft's
   * encoding of the applied position and configuration. Applying continues meanwhile. At most one
   * checkpoint or snapshot installation is in progress at a time.
   */
  void checkpoint(byte[] metadata, Runnable onDurable);

  /** Returns the last index that the log may discard once a checkpoint covers it. Raft polls it. */
  default long getReleasableIndex() {
    return Long.MAX_VALUE;
  }

  /** Opens the newest durable checkpoint, which stays readable until the source is closed. */
  SnapshotSource openSnapshot();

  /**
   * Begins to replace the whole state. The old state stays intact until the sink finishes.
   *
   * @param maxGrowthBytes a state that exceeds the old one by more than this finds the disk full
   */
  SnapshotSink installSnapshot(long maxGrowthBytes);

  /** A checkpoint as a sequence of chunks. One call is outstanding at a time. */
  interface SnapshotSource {
    /** May name a later checkpoint after {@link #setResponse}. */
    byte[] getMetadata();

    /** Takes the sink's {@link SnapshotSink#getResponse}, before the second chunk is read. */
    default void setResponse(byte[] response) {}

    /** Reads the next chunk, of about 1 MiB, or null after the last. */
    void readChunk(Consumer<byte @Nullable []> callback);

    /** May be called during a read. */
    void close();
  }

  /** The receiver of a {@link SnapshotSource}'s chunks. One call is outstanding at a time. */
  interface SnapshotSink {
    void writeChunk(byte[] chunk, Runnable onWritten);

    /** Returns the answer to the first chunk, once that is written. */
    default byte[] getResponse() {
      return new byte[0];
    }

    /**
     * Replaces the state, atomically and durably. Raft applies nothing until a callback runs. After
     * {@code onFailed} the old state is intact.
     */
    void finish(byte[] metadata, Runnable onInstalled, Runnable onFailed);

    void abort();
  }
}
