package io.twofold.raft.log;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One Raft group's part of the shared log. All calls and callbacks run on the group's loop.
 *
 * <p>Writes take effect in memory at once, become durable in call order, and are batched with those
 * of other groups at the end of the loop iteration.
 */
public interface GroupLog {
  /** Returns the last value given to {@link #saveHardState}, or null. */
  byte @Nullable [] getHardState();

  /** Stores Raft's encoding of its term and vote. */
  void saveHardState(byte[] hardState);

  /** Returns the index before the first retained entry; 0 for a new log. */
  long getBaseIndex();

  /** Returns the index of the last entry, or the base index if no entry is retained. */
  long getLastIndex();

  /** Returns the term at an index from the base index to the last index; 0 for index 0. */
  long getTerm(long index);

  /** Returns the retained entries whose type is not 0, in index order. They stay in memory. */
  List<LogEntry> getControlEntries();

  /** Writes an entry at an index of at most last index + 1, discarding any at or after it. */
  void append(LogEntry entry);

  /** Discards all entries and continues after a snapshot's position. */
  void reset(long baseIndex, long baseTerm);

  /**
   * Presents the log as if it had been {@link #reset}, but keeps the entries on disk. The next
   * reset or opening ends that, and no append may come before.
   */
  void hideEntries(long baseIndex, long baseTerm);

  /** Discards the entries up to {@code index} at once. A durable checkpoint must cover them. */
  void discardThrough(long index);

  /** Runs {@code callback} once all earlier writes are durable; at once if they already are. */
  void whenSynced(Runnable callback);

  /** Returns about how many bytes a retained entry takes on the disk. */
  int getSize(long index);

  /** Returns a retained entry if it is in the memory cache, which holds recent entries. */
  @Nullable LogEntry getCachedEntry(long index);

  /**
   * Reads consecutive entries from {@code fromIndex}, at least one and about {@code maxBytes} at
   * most. The list is empty if the entries were released or overwritten before the callback.
   */
  void read(long fromIndex, int maxBytes, Consumer<List<LogEntry>> callback);

  /**
   * Sets what runs in place of the callback of a read that finds damage. It gets the entry's index,
   * and must have that entry discarded, or throw. Without a handler the node stops.
   */
  void setDamageHandler(ObjLongConsumer<LogDamagedException> handler);

  /** Signals that no replica is expected to need entries up to {@code index} from memory. */
  void evictCache(long index);

  /**
   * Keeps the entries from {@code index} on in memory despite {@link #evictCache}, while they fit
   * the group's share of the cache. {@link Long#MAX_VALUE} ends that.
   */
  void pinCache(long index);

  /**
   * Signals that a durable checkpoint covers entries up to {@code index}. The log discards them,
   * raising the base index, when it needs the space; until then they serve lagging replicas.
   */
  void release(long index);

  /** Returns whether unreleased entries keep the shared log from reclaiming space. */
  boolean needsCheckpoint();

  /** Returns whether the shared log is so far over its size that checkpoints must not wait. */
  boolean isReclamationOverdue();

  /** Returns whether the disk is {@link DiskLevel#EXHAUSTED} or too many bytes await a sync. */
  boolean isCongested();

  /** Returns whether the node's unsynced entries leave no memory for another large one. */
  boolean hasWriteBacklog();

  /**
   * Returns the free disk space beyond the workspace and half of {@code disk_reserve}, or 0. A
   * follower that stays within it keeps the space to replace its state with a smaller snapshot.
   */
  long getHeadroomBytes();

  /**
   * Lets the shared log outgrow its size limit for the next seconds, because this group holds
   * entries back for a replica that is catching up. Returns false if the disk has no room for that.
   */
  boolean tryExtendRetention();

  /**
   * Returns whether this replica had called {@link #markRecovered}, and the sync marker has proved
   * at every start since then that the log lost nothing. False for a new group.
   */
  boolean isProvenIntact();

  /**
   * Returns whether the sync marker had seen more frames than this start found, and the replica has
   * not recovered since.
   */
  boolean isBehindSyncMarker();

  /** Returns {@link io.twofold.runtime.SyncMarker#getLocationId} of this start. */
  long getSyncMarkerLocationId();

  /** Records that the replica has regained all that its disk may have lost (R18). Idempotent. */
  void markRecovered();
}
