package io.twofold.transaction;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.model.ShardId;
import io.twofold.runtime.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reusable buffers into which an {@link OperationBinder} encodes and routes one operation. */
public final class BoundOperation {
  private final ByteWriter command = new ByteWriter(256);
  private final ByteWriter fingerprintInput = new ByteWriter(256);
  private final IntArrayList shardCodes = new IntArrayList();
  private final ByteWriter scratch = new ByteWriter(256);
  private final LongArrayList scratchNumbers = new LongArrayList();

  private RowAccess rowAccess = RowAccess.NONE;
  private int rowKeyHash;
  private byte @Nullable [] probeListCommand;
  private boolean reportsWrite;
  private boolean isComparedOnly;

  /** How an operation locks a single row. */
  public enum RowAccess {
    /** It names no single row. */
    NONE,
    SHARED,
    ESCROW,
    EXCLUSIVE
  }

  public void setRowAccess(RowAccess access, ByteWriter key) {
    rowAccess = access;
    rowKeyHash = Hashing.xxh3_64().hashBytesToInt(key.array(), 0, key.size());
  }

  public RowAccess getRowAccess() {
    return rowAccess;
  }

  public int getRowKeyHash() {
    return rowKeyHash;
  }

  /**
   * Marks a write that may need probes (R160). Before the attempt prepares, the write's shard gets
   * the constant {@code listCommand}, whose result is that of {@link Probe#encodeReport}.
   */
  public void requestProbes(byte[] listCommand) {
    probeListCommand = listCommand;
  }

  public byte @Nullable [] getProbeListCommand() {
    return probeListCommand;
  }

  /** Sets whether the command's result is the write that the feed stores (R101). */
  public void setReportsWrite(boolean isReported) {
    reportsWrite = isReported;
  }

  public boolean reportsWrite() {
    return reportsWrite;
  }

  /** Marks an operation that never runs, so that a binder accepts what any release has accepted. */
  public void setComparedOnly(boolean isCompared) {
    isComparedOnly = isCompared;
  }

  public boolean isComparedOnly() {
    return isComparedOnly;
  }

  public void clear() {
    isComparedOnly = false;
    probeListCommand = null;
    reportsWrite = false;
    rowAccess = RowAccess.NONE;
    command.truncate(0);
    fingerprintInput.truncate(0);
    shardCodes.clear();
  }

  public ByteWriter commandWriter() {
    return command;
  }

  /**
   * Returns the writer of bytes that are equal exactly for operations that mean the same (R15),
   * whatever the shard counts and later added columns. Their hash is stored, so they never change.
   */
  public ByteWriter fingerprintInputWriter() {
    return fingerprintInput;
  }

  /** Adds a shard that runs the command. Only a scan has several. */
  public void addShard(ShardId shard) {
    shardCodes.add(shard.code());
  }

  public int getShardCount() {
    return shardCodes.size();
  }

  public int getShardCode(int index) {
    return shardCodes.getInt(index);
  }

  public List<ShardId> shards() {
    return shardCodes.intStream().mapToObj(ShardId::fromCode).toList();
  }

  public byte[] command() {
    return command.toByteArray();
  }

  public byte[] fingerprintInput() {
    return fingerprintInput.toByteArray();
  }

  /** Empties and returns a writer for the binder's own use. */
  public ByteWriter takeScratch() {
    scratch.truncate(0);
    return scratch;
  }

  /** Empties and returns a list for the binder's own use. */
  public LongArrayList takeScratchNumbers() {
    scratchNumbers.clear();
    return scratchNumbers;
  }
}
