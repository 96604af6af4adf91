package io.twofold.coordinator;

import io.twofold.model.ShardId;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import io.twofold.transaction.Command;
import io.twofold.transaction.MemberIndex;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The operations of one request, bound and grouped by shard. All commands lie in one array, from
 * which they are copied into messages without being decoded.
 *
 * @param fingerprint a hash of the operations' meaning (R15)
 * @param parts for each shard: its code, whether it is written to, the length of what follows, and
 *     its list of {@link Command}s in request order
 * @param storeIds the ids of the tables and collections that a step of an interactive transaction
 *     names, or a one-shot request that is bound again; otherwise empty
 * @param groupKey equal for the requests that {@link WriteGroups} may join, if they {@link
 *     #canJoinGroup}
 * @param rowKeys the shard code and group key of each row that a one-shot write locks exclusively,
 *     by which it may join a group instead
 * @param feedWrites the writes as the change feed stores them; empty unless the catalog has a feed
 * @param probeRequests one for each shard whose writes may need probes. Such a work joins no group.
 */
public record Work(
    long catalogVersion,
    byte[] fingerprint,
    boolean writes,
    byte[] parts,
    List<Integer> storeIds,
    int groupKey,
    long[] rowKeys,
    byte[] feedWrites,
    List<ProbeRequest> probeRequests)
    implements Message {
  public static final byte[] NO_FEED_WRITES = {};

  /** The {@link #feedWrites} of an import's batch. No protobuf message starts with a zero. */
  private static final byte[] OMITTED_FEED_WRITES = {0};

  /** The bits of the encoding's flags. */
  private static final int WRITES_BIT = 1;

  private static final int PROBES_BIT = 2;

  public static final int NO_GROUP = 0;
  public static final long[] NO_ROW_KEYS = {};

  /** The bit of a {@link #groupKey} whose requests write other documents after their shared one. */
  public static final int MULTIPLE_DOCUMENTS_FLAG = 1;

  /** The bit of a {@link #groupKey} whose requests read, and so join no group. */
  public static final int READS_FLAG = 2;

  /** The other bits of a {@link #groupKey}. */
  public static final int DOCUMENT_HASH_MASK = ~(MULTIPLE_DOCUMENTS_FLAG | READS_FLAG);

  public static final Work NONE = createEmpty(0, new byte[0]);

  public static Work createEmpty(long catalogVersion, byte[] fingerprint) {
    return new Work(
        catalogVersion,
        fingerprint,
        false,
        new byte[0],
        List.of(),
        NO_GROUP,
        NO_ROW_KEYS,
        NO_FEED_WRITES,
        List.of());
  }

  /** Joins works of one catalog version. Each command gets a {@link MemberIndex}. */
  static Work concatenate(List<Work> works) {
    Map<Integer, List<Command>> commandsByShardCode = new TreeMap<>();
    IntSet writtenShardCodes = new IntOpenHashSet();
    for (int index = 0; index < works.size(); index++) {
      for (PartCursor part = new PartCursor(works.get(index)); part.advance(); ) {
        List<Command> commands =
            commandsByShardCode.computeIfAbsent(part.shardCode(), _ -> new ArrayList<>());
        if (part.writes()) {
          writtenShardCodes.add(part.shardCode());
        }
        for (Command command : Command.decodeList(part.readCommands())) {
          commands.add(
              new Command(
                  MemberIndex.encodeIndex(index, command.operationIndex()), command.bytes()));
        }
      }
    }
    return createInternal(works.getFirst().catalogVersion, commandsByShardCode, writtenShardCodes);
  }

  /** Returns the commands of this work, each shard's followed by its {@code reads}. */
  Work appendReads(long newCatalogVersion, Map<Integer, List<Command>> reads) {
    Map<Integer, List<Command>> commandsByShardCode = new TreeMap<>(reads);
    IntSet writtenShardCodes = new IntOpenHashSet();
    for (PartCursor part = new PartCursor(this); part.advance(); ) {
      List<Command> commands = new ArrayList<>(Command.decodeList(part.readCommands()));
      commands.addAll(reads.getOrDefault(part.shardCode(), List.of()));
      commandsByShardCode.put(part.shardCode(), commands);
      if (part.writes()) {
        writtenShardCodes.add(part.shardCode());
      }
    }
    return createInternal(newCatalogVersion, commandsByShardCode, writtenShardCodes);
  }

  /** Returns a work that only an attempt runs, and that is no client's request. */
  private static Work createInternal(
      long catalogVersion,
      Map<Integer, List<Command>> commandsByShardCode,
      IntSet writtenShardCodes) {
    ByteWriter writer = new ByteWriter();
    commandsByShardCode.forEach(
        (shardCode, commands) -> {
          int offset =
              beginPart(writer, shardCode, writtenShardCodes.contains(shardCode.intValue()));
          endPart(writer.writeList(commands, Command::encode), offset);
        });
    return createInternal(catalogVersion, !writtenShardCodes.isEmpty(), writer.toByteArray());
  }

  /** Returns an attempt's own work of {@code parts} that only read. */
  static Work ofReads(long catalogVersion, byte[] parts) {
    return createInternal(catalogVersion, false, parts);
  }

  private static Work createInternal(long catalogVersion, boolean writes, byte[] parts) {
    return new Work(
        catalogVersion,
        new byte[0],
        writes,
        parts,
        List.of(),
        NO_GROUP,
        NO_ROW_KEYS,
        NO_FEED_WRITES,
        List.of());
  }

  /** Returns an element of {@link #rowKeys}. No document group has its {@link #READS_FLAG}. */
  public static long encodeRowKey(int shardCode, int keyHash) {
    return (long) shardCode << Integer.SIZE | Integer.toUnsignedLong(keyHash | READS_FLAG);
  }

  /** Returns whether the key of a group is the low half of an element of {@link #rowKeys}. */
  static boolean isRowGroupKey(int key) {
    return (key & READS_FLAG) != 0;
  }

  /**
   * Returns the code of the shard that has the row of {@code key}, which is in {@link #rowKeys}.
   */
  int getRowShardCode(int key) {
    long rowKey = Arrays.stream(rowKeys).filter(each -> (int) each == key).findAny().orElseThrow();
    return (int) (rowKey >>> Integer.SIZE);
  }

  /** Starts a part, and returns the argument for {@link #endPart}. */
  public static int beginPart(ByteWriter writer, long shardCode, boolean writes) {
    return writer.writeVarint(shardCode).writeBoolean(writes).writeInt(0).size();
  }

  public static void endPart(ByteWriter writer, int offset) {
    writer.setInt(offset - Integer.BYTES, writer.size() - offset);
  }

  public Work withFingerprint(byte[] newFingerprint) {
    return new Work(
        catalogVersion,
        newFingerprint,
        writes,
        parts,
        storeIds,
        groupKey,
        rowKeys,
        feedWrites,
        probeRequests);
  }

  public Work withStoreIds(List<Integer> newStoreIds) {
    return new Work(
        catalogVersion,
        fingerprint,
        writes,
        parts,
        newStoreIds,
        groupKey,
        rowKeys,
        feedWrites,
        probeRequests);
  }

  /** Returns a copy that commits alone, and without an entry in the feed (R55). */
  public Work omitFromFeed() {
    return new Work(
        catalogVersion,
        fingerprint,
        writes,
        parts,
        storeIds,
        NO_GROUP,
        NO_ROW_KEYS,
        OMITTED_FEED_WRITES,
        probeRequests);
  }

  boolean isOmittedFromFeed() {
    return Arrays.equals(feedWrites, OMITTED_FEED_WRITES);
  }

  /** Like {@link #equals}, but compares the arrays by their contents. */
  public boolean hasSameContent(Work other) {
    return catalogVersion == other.catalogVersion
        && Arrays.equals(fingerprint, other.fingerprint)
        && writes == other.writes
        && Arrays.equals(parts, other.parts)
        && storeIds.equals(other.storeIds)
        && groupKey == other.groupKey
        && Arrays.equals(rowKeys, other.rowKeys)
        && Arrays.equals(feedWrites, other.feedWrites)
        && probeRequests.size() == other.probeRequests.size();
  }

  boolean canJoinGroup() {
    return groupKey != NO_GROUP && (groupKey & READS_FLAG) == 0;
  }

  /** Returns a hash of the first document that the request names, or {@link #NO_GROUP}. */
  int getDocumentHash() {
    return groupKey & DOCUMENT_HASH_MASK;
  }

  boolean hasUnrecordedWrites() {
    return writes && feedWrites.length == 0;
  }

  public boolean isEmpty() {
    return parts.length == 0;
  }

  /** Returns each shard's commands in request order. */
  public Map<ShardId, List<Command>> decodeCommandsByShard() {
    Map<ShardId, List<Command>> commands = new TreeMap<>();
    for (PartCursor part = new PartCursor(this); part.advance(); ) {
      commands.put(ShardId.fromCode(part.shardCode()), Command.decodeList(part.readCommands()));
    }
    return commands;
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeVarint(catalogVersion)
        .writeBytes(fingerprint)
        .writeByte((writes ? WRITES_BIT : 0) | (probeRequests.isEmpty() ? 0 : PROBES_BIT))
        .writeShared(parts)
        .writeList(storeIds, (id, output) -> output.writeVarint(id))
        .writeInt(groupKey)
        .writeVarint(rowKeys.length);
    for (long rowKey : rowKeys) {
      writer.writeVarint(rowKey);
    }
    writer.writeShared(feedWrites);
    if (!probeRequests.isEmpty()) {
      writer.writeList(probeRequests, ProbeRequest::encode);
    }
  }

  static Work decode(ByteReader reader) {
    long catalogVersion = reader.readVarint();
    byte[] fingerprint = reader.readBytes();
    int flags = reader.readByte();
    return new Work(
        catalogVersion,
        fingerprint,
        (flags & WRITES_BIT) != 0,
        reader.readBytes(),
        reader.readList(ByteReader::readVarintAsInt),
        reader.readInt(),
        decodeRowKeys(reader),
        reader.readBytes(),
        (flags & PROBES_BIT) == 0 ? List.of() : reader.readList(ProbeRequest::decode));
  }

  private static long[] decodeRowKeys(ByteReader reader) {
    int count = Math.min(reader.readVarintAsInt(), reader.remaining());
    long[] rowKeys = count == 0 ? NO_ROW_KEYS : new long[count];
    for (int index = 0; index < count; index++) {
      rowKeys[index] = reader.readVarint();
    }
    return rowKeys;
  }
}
