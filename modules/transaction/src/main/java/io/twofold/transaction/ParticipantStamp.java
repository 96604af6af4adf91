package io.twofold.transaction;

import io.twofold.model.ShardId;
import io.twofold.replication.Dependencies;
import io.twofold.replication.ReplicatedStore;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;

/**
 * The highest feed stamp among the commits that a participant has applied. Each reply to Execute
 * carries it, so a transaction is stamped above all whose writes it has seen or overwritten.
 *
 * <p>It enters the host's log before the commit's writes do. If those bypass that log, a stale
 * participant can still write (R8). Then the stamp is durable before a commit applies, and a reply
 * waits for proof that no successor has applied one.
 */
public final class ParticipantStamp {
  private static final int KEYSPACE = 0x20;

  private final ReplicatedStore host;
  private final boolean bypassesHostLog;
  private final byte[] key;
  private long value;
  private boolean isWritePending;

  /** Creates the stamp of {@code shard}'s participant, which the leader of {@code host} runs. */
  public ParticipantStamp(ReplicatedStore host, ShardId shard, boolean bypassesHostLog) {
    this.host = host;
    this.bypassesHostLog = bypassesHostLog;
    this.key = encodeKey(shard);
  }

  /** Copies the stamp of {@code parent} to the key of the shard that was split from it (R67). */
  public static void inheritStamp(ReplicatedStore child, ShardId parent, Runnable onWritten) {
    child.get(
        encodeKey(parent),
        stored -> {
          if (stored != null) {
            child.put(encodeKey(child.shard()), stored);
          }
          onWritten.run();
        });
  }

  private static byte[] encodeKey(ShardId shard) {
    return new ByteWriter().writeByte(KEYSPACE).writeVarint(shard.code()).toByteArray();
  }

  ReplicatedStore getHost() {
    return host;
  }

  void load(Runnable onLoaded) {
    host.get(
        key,
        stored -> {
          value = stored == null ? 0 : new ByteReader(stored).readLong();
          onLoaded.run();
        });
  }

  /** Returns the dependencies of the shard whose leader runs the participant. */
  Dependencies getHostDependencies() {
    return host.getDependencies();
  }

  long getValue() {
    return value;
  }

  /**
   * Records a commit's stamp in the host's log, ahead of any writes that the commit makes there.
   */
  void raise(long stamp) {
    if (stamp > value) {
      value = stamp;
      if (!isWritePending) {
        isWritePending = true;
        host.writeAtBatchEnd(this::writeValue);
      }
    }
  }

  void awaitDurability(Runnable onDurable) {
    host.whenDurable(onDurable);
  }

  /** Returns whether the participant can prepare on top of commits that it knows nothing of. */
  boolean canBeStale() {
    return bypassesHostLog;
  }

  void confirmValue(Runnable onConfirmed) {
    host.confirmTerm(onConfirmed);
  }

  private void writeValue() {
    isWritePending = false;
    host.put(key, new ByteWriter(Long.BYTES).writeLong(value).toByteArray());
  }
}
