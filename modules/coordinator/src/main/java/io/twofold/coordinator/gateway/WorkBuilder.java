package io.twofold.coordinator.gateway;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.coordinator.ProbeRequest;
import io.twofold.coordinator.Work;
import io.twofold.coordinator.outcome.Fingerprints;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.TwofoldException;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Feature;
import io.twofold.transaction.BoundOperation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects a request's bound operations, and groups them by shard. Reusable. */
final class WorkBuilder {
  /** Bounds the memory that a thread's builder keeps. */
  private static final int MAX_REUSED_BYTES = 64 << 10;

  /** Above what a part and a command add to the command's bytes. */
  private static final int MAX_FRAMING_BYTES = 24;

  /** The longest operation index and length of a command. */
  private static final int MAX_COMMAND_HEADER_BYTES = 6;

  private static final ThreadLocal<WorkBuilder> BUILDERS =
      ThreadLocal.withInitial(WorkBuilder::new);

  private BoundOperation operation = new BoundOperation();
  private final ByteWriter fingerprintInputs = new ByteWriter(1024);

  /**
   * Has consumed the bytes that precede {@link #fingerprintInputs}, or is null if there are none.
   */
  private @Nullable HashStream128 fingerprintInputHash;

  private final MessageDigest strongHash = createStrongHash();
  private final ByteWriter strongHashHeader = new ByteWriter(8);
  private boolean hasStrongHash;

  /** The part of {@link #fingerprintInputs} that {@link #strongHash} has consumed or replaced. */
  private int strongHashOffset;

  private final ByteWriter commands = new ByteWriter(1024);
  private final ByteWriter parts = new ByteWriter(1024);

  /** The offset of each operation in {@link #commands}, and then the end of the last. */
  private final IntArrayList commandOffsets = new IntArrayList();

  /** For each command on each shard, from the highest bits: shard code, operation index, writes. */
  private final LongArrayList routes = new LongArrayList();

  private final RowKeyCollector rowKeys = new RowKeyCollector();
  private final List<ProbeRequest> probeRequests = new ArrayList<>();
  private long byteCount;
  private boolean writes;

  private WorkBuilder() {}

  /** Returns an empty builder, the thread's own for a small request, until {@link #release}. */
  static WorkBuilder acquire(int requestBytes, int clusterVersion) {
    WorkBuilder builder = requestBytes <= MAX_REUSED_BYTES ? BUILDERS.get() : new WorkBuilder();
    builder.fingerprintInputs.truncate(0);
    builder.fingerprintInputHash = null;
    builder.strongHash.reset();
    builder.strongHashOffset = 0;
    builder.hasStrongHash = Feature.STRONG_FINGERPRINTS.isEnabledAt(clusterVersion);
    builder.commands.truncate(0);
    builder.commands.reserve(requestBytes);
    builder.parts.truncate(0);
    builder.commandOffsets.clear();
    builder.commandOffsets.add(0);
    builder.routes.clear();
    builder.rowKeys.clear();
    builder.probeRequests.clear();
    builder.byteCount = 0;
    builder.writes = false;
    return builder;
  }

  /** Returns the {@link Fingerprints fingerprint} of a request whose meaning is {@code bytes}. */
  static byte[] computeFingerprint(byte[] bytes, int clusterVersion) {
    byte[] weakHash = computeWeakHash(bytes, bytes.length);
    return Feature.STRONG_FINGERPRINTS.isEnabledAt(clusterVersion)
        ? Fingerprints.joinHashes(weakHash, createStrongHash().digest(bytes))
        : weakHash;
  }

  private static byte[] computeWeakHash(byte[] bytes, int length) {
    return Hashing.xxh3_128().hashBytesTo128Bits(bytes, 0, length).toByteArray();
  }

  private static MessageDigest createStrongHash() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** A small request can grow, since each shard gets a copy of a scan. */
  void release() {
    if (byteCount > MAX_REUSED_BYTES) {
      BUILDERS.remove();
    }
  }

  /** Returns the empty buffers for the next operation. */
  BoundOperation beginOperation() {
    operation.clear();
    return operation;
  }

  /** The strong hash covers {@code strongHashInput} in place of the operation's own input. */
  void endOperation(boolean isRowOperation, boolean isWrite, ByteWriter strongHashInput) {
    int shardCount = operation.getShardCount();
    byteCount += (long) operation.commandWriter().size() * shardCount;
    if (byteCount > Limits.MAX_REQUEST_BYTES) {
      throw TwofoldException.invalid(
          ErrorCode.TOO_LARGE, "request exceeds " + Limits.MAX_REQUEST_BYTES + " bytes");
    }
    int indexAndFlag = (commandOffsets.size() - 1) << 1 | (isWrite ? 1 : 0);
    for (int index = 0; index < shardCount; index++) {
      routes.add((long) operation.getShardCode(index) << Integer.SIZE | indexAndFlag);
    }
    commandOffsets.add(commands.writeRaw(operation.commandWriter()).size());
    addFingerprintInput(isRowOperation, operation.fingerprintInputWriter(), strongHashInput);
    writes |= isWrite;
    rowKeys.addOperation(operation);
    byte[] listCommand = operation.getProbeListCommand();
    if (listCommand != null) {
      addProbeRequest(operation.getShardCode(0), listCommand);
    }
  }

  private void addProbeRequest(int shardCode, byte[] listCommand) {
    if (probeRequests.stream().noneMatch(request -> request.shardCode() == shardCode)) {
      probeRequests.add(new ProbeRequest(shardCode, listCommand));
    }
  }

  /** Collects small meanings for one pass of each hash, and hashes a large one without a copy. */
  @SuppressWarnings("ReferenceEquality") // Most operations have one writer for both hashes.
  private void addFingerprintInput(
      boolean isRowOperation, ByteWriter fingerprintInput, ByteWriter strongHashInput) {
    boolean isSmall = fingerprintInputs.size() + fingerprintInput.size() <= MAX_REUSED_BYTES;
    boolean isHashedApart = !isSmall || strongHashInput != fingerprintInput;
    if (isHashedApart && hasStrongHash) {
      updateStrongHash();
      strongHashHeader.truncate(0);
      strongHashHeader.writeBoolean(isRowOperation).writeVarint(strongHashInput.size());
      strongHash.update(strongHashHeader.array(), 0, strongHashHeader.size());
      strongHash.update(strongHashInput.array(), 0, strongHashInput.size());
    }
    fingerprintInputs.writeBoolean(isRowOperation).writeVarint(fingerprintInput.size());
    if (isSmall) {
      fingerprintInputs.writeRaw(fingerprintInput);
    } else {
      hashLargeInput(fingerprintInput);
    }
    if (isHashedApart) {
      strongHashOffset = fingerprintInputs.size();
    }
  }

  private void updateStrongHash() {
    if (hasStrongHash) {
      strongHash.update(
          fingerprintInputs.array(), strongHashOffset, fingerprintInputs.size() - strongHashOffset);
    }
  }

  private void hashLargeInput(ByteWriter fingerprintInput) {
    if (fingerprintInputHash == null) {
      fingerprintInputHash = Hashing.xxh3_128().hashStream();
    }
    fingerprintInputHash
        .putBytes(fingerprintInputs.array(), 0, fingerprintInputs.size())
        .putBytes(fingerprintInput.array(), 0, fingerprintInput.size());
    fingerprintInputs.truncate(0);
  }

  /** Returns the approximate size of the {@link Work#parts} that {@link #build} will allocate. */
  long estimatePartBytes() {
    return byteCount + (long) MAX_COMMAND_HEADER_BYTES * routes.size();
  }

  Work build(long catalogVersion, int groupKey, boolean canJoinRowGroup, byte[] feedWrites) {
    if (byteCount > MAX_REUSED_BYTES) {
      // Each large buffer is freed before the next copy is allocated.
      operation = new BoundOperation();
    }
    parts.reserve((int) byteCount + MAX_FRAMING_BYTES * routes.size());
    long[] sorted = routes.elements();
    LongArrays.quickSort(sorted, 0, routes.size());
    for (int start = 0, end = 0; start < routes.size(); start = end) {
      long shardCode = sorted[start] >>> Integer.SIZE;
      boolean partWrites = false;
      for (; end < routes.size() && sorted[end] >>> Integer.SIZE == shardCode; end++) {
        partWrites |= (sorted[end] & 1) != 0;
      }
      int partOffset = Work.beginPart(parts, shardCode, partWrites);
      parts.writeVarint(end - start);
      for (int index = start; index < end; index++) {
        int operationIndex = (int) sorted[index] >>> 1;
        int offset = commandOffsets.getInt(operationIndex);
        int length = commandOffsets.getInt(operationIndex + 1) - offset;
        parts
            .writeVarint(operationIndex)
            .writeVarint(length)
            .writeRaw(commands.array(), offset, length);
      }
      Work.endPart(parts, partOffset);
    }
    commands.clear(2 * MAX_REUSED_BYTES);
    updateStrongHash();
    byte[] weakHash =
        fingerprintInputHash == null
            ? computeWeakHash(fingerprintInputs.array(), fingerprintInputs.size())
            : fingerprintInputHash
                .putBytes(fingerprintInputs.array(), 0, fingerprintInputs.size())
                .get()
                .toByteArray();
    // A group's probes would check only the state after its last member.
    boolean mayJoinGroup = probeRequests.isEmpty();
    return new Work(
        catalogVersion,
        hasStrongHash ? Fingerprints.joinHashes(weakHash, strongHash.digest()) : weakHash,
        writes,
        parts.toByteArray(),
        List.of(),
        mayJoinGroup ? groupKey : groupKey | Work.READS_FLAG,
        writes && canJoinRowGroup && mayJoinGroup ? rowKeys.listExclusiveKeys() : Work.NO_ROW_KEYS,
        feedWrites,
        mayJoinGroup ? List.of() : List.copyOf(probeRequests));
  }
}
