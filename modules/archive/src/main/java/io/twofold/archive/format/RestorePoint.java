package io.twofold.archive.format;

import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.raft.LogPosition;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.Message;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cut that the archive can restore (B1, B4). Points are numbered consecutively.
 *
 * @param timeMs a Unix time during the cut's hold. Without a run, it is raised to 1 ms after that
 *     of the previous point.
 * @param epochId changes with each {@code cluster recover}, after which positions may repeat
 * @param catalogName see {@link Archive#putCatalog}
 * @param runStartNumber the first point of its <em>run</em>, in which times ascend. A clock that
 *     steps back starts a run (B8). 0 before cluster version 7, whose points all belong to the
 *     first run.
 */
public record RestorePoint(
    long number,
    long timeMs,
    long epochId,
    String catalogName,
    ShardCounts foundingCounts,
    List<ShardState> shards,
    long runStartNumber)
    implements Message {
  private static final Pattern NAME_WITH_RUN = Pattern.compile("(.*)\\.([1-9]\\d{0,17})");

  /**
   * The state with which a split has started a shard: that of {@code parent}, whose log counts only
   * up to {@code position} (R69).
   */
  public record Fork(ShardState parent, LogPosition position) {}

  /**
   * A shard at the cut: a base, and the log after it up to {@code end}. Until a new shard has a
   * base, {@code baseNumber} is 0 and its log follows {@code fork}.
   */
  public record ShardState(ShardId shard, long baseNumber, @Nullable Fork fork, ChainEnd end)
      implements Message {
    public ShardState withEnd(ChainEnd newEnd) {
      return new ShardState(shard, baseNumber, fork, newEnd);
    }

    /**
     * Returns the states that this one is built from. The first has a base, and the last is this
     * one.
     */
    public List<ShardState> listLineage() {
      return fork == null
          ? List.of(this)
          : Stream.concat(fork.parent.listLineage().stream(), Stream.of(this)).toList();
    }

    static ShardState decode(ByteReader reader) {
      int shardCode = reader.readVarintAsInt();
      ObjectCodec.require(shardCode < 1 << ShardId.CODE_BITS, "a shard code is out of range");
      return new ShardState(
          ShardId.fromCode(shardCode),
          reader.readVarint(),
          reader.readOptional(input -> new Fork(decode(input), LogPosition.decode(input))),
          ChainEnd.decode(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
      writer
          .writeVarint(shard.code())
          .writeVarint(baseNumber)
          .writeOptional(
              fork,
              (value, output) -> {
                value.parent.encode(output);
                value.position.encode(output);
              });
      end.encode(writer);
    }
  }

  static RestorePoint decode(ByteReader reader) {
    long number = reader.readVarint();
    long timeMs = reader.readVarint();
    long epochId = reader.readLong();
    String storedName = ObjectCodec.readPathComponent(reader);
    Matcher run = NAME_WITH_RUN.matcher(storedName);
    boolean hasRun = run.matches();
    return new RestorePoint(
        number,
        timeMs,
        epochId,
        hasRun ? run.group(1) : storedName,
        new ShardCounts(
            reader.readVarintAsInt(), reader.readVarintAsInt(), reader.readVarintAsInt()),
        reader.readList(ShardState::decode),
        hasRun ? Long.parseLong(run.group(2)) : 0);
  }

  /**
   * Returns the name of a catalog's object. It carries the run, so that release 0.6.0 can search
   * past a later point for an earlier one, and refuses only that catalog.
   */
  static String formatStoredName(String catalogName, long runStartNumber) {
    return runStartNumber == 0 ? catalogName : catalogName + "." + runStartNumber;
  }

  public boolean hasRun() {
    return runStartNumber != 0;
  }

  public Instant getTime() {
    return Instant.ofEpochMilli(timeMs);
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeVarint(number)
        .writeVarint(timeMs)
        .writeLong(epochId)
        .writeString(formatStoredName(catalogName, runStartNumber))
        .writeVarint(foundingCounts.coordinator())
        .writeVarint(foundingCounts.row())
        .writeVarint(foundingCounts.document())
        .writeList(shards, ShardState::encode);
  }
}
