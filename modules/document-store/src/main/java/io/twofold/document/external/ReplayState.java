package io.twofold.document.external;

import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which older states of its database a shard can bring up to date from its {@link RetainedChanges}.
 * Outside a replay, a database with the fence F has every change that was retained up to F.
 *
 * @param minFence the lowest fence that a replay can start from
 * @param catalogSignature changes with the shard's key range and the detachments of collections
 * @param nextId the lowest id of a collection that has not been checked for an attachment
 * @param spans say who has written the fences from {@code minFence} on, in ascending order
 * @param segments each segment's last fence, oldest first. The first one expires next.
 * @param segmentAgeMs for how long leaders have served since the last segment
 */
record ReplayState(
    long minFence,
    long catalogSignature,
    int nextId,
    List<Span> spans,
    List<Long> segments,
    long segmentAgeMs,
    @Nullable Replay replay)
    implements Message {
  private static final int FORMAT_VERSION = 1;

  /** The fences from {@code firstFence} up to the next span. Those of a replay prove nothing. */
  record Span(long firstFence, long leaderId, boolean isReplay) {}

  /**
   * An unfinished replay.
   *
   * @param originFence the fence of the database that it repairs
   * @param firstFence the first fence that it has issued
   * @param cursor the key of the first retained record that the database may lack
   */
  record Replay(long originFence, long firstFence, ByteKey cursor) {}

  static ReplayState decode(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new DecodingException(
          "replay state has format version " + formatVersion + ", expected " + FORMAT_VERSION);
    }
    return new ReplayState(
        reader.readLong(),
        reader.readLong(),
        reader.readVarintAsInt(),
        reader.readList(input -> new Span(input.readLong(), input.readLong(), input.readBoolean())),
        reader.readList(ByteReader::readLong),
        reader.readLong(),
        reader.readOptional(
            input ->
                new Replay(input.readLong(), input.readLong(), new ByteKey(input.readBytes()))));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeByte(FORMAT_VERSION)
        .writeLong(minFence)
        .writeLong(catalogSignature)
        .writeVarint(nextId)
        .writeList(
            spans,
            (span, output) ->
                output
                    .writeLong(span.firstFence)
                    .writeLong(span.leaderId)
                    .writeBoolean(span.isReplay))
        .writeList(segments, (fence, output) -> output.writeLong(fence))
        .writeLong(segmentAgeMs)
        .writeOptional(
            replay,
            (running, output) ->
                output
                    .writeLong(running.originFence)
                    .writeLong(running.firstFence)
                    .writeBytes(running.cursor.bytes()));
  }

  /** Returns the span of {@code fence}, or null if it precedes them all. */
  @Nullable Span findSpan(long fence) {
    return spans.reversed().stream()
        .filter(span -> span.firstFence <= fence)
        .findFirst()
        .orElse(null);
  }

  /** Raises {@link #minFence}, and forgets the spans below it except the last. */
  ReplayState withMinFence(long fence) {
    Span first = findSpan(fence);
    return new ReplayState(
        Math.max(minFence, fence),
        catalogSignature,
        nextId,
        first == null ? spans : List.copyOf(spans.subList(spans.indexOf(first), spans.size())),
        segments,
        segmentAgeMs,
        replay);
  }

  ReplayState withCatalogSignature(long signature) {
    return new ReplayState(minFence, signature, nextId, spans, segments, segmentAgeMs, replay);
  }

  ReplayState withNextId(int id) {
    return new ReplayState(minFence, catalogSignature, id, spans, segments, segmentAgeMs, replay);
  }

  ReplayState withSpan(Span span) {
    return new ReplayState(
        minFence,
        catalogSignature,
        nextId,
        Stream.concat(spans.stream(), Stream.of(span)).toList(),
        segments,
        segmentAgeMs,
        replay);
  }

  ReplayState withSegments(List<Long> newSegments, long ageMs) {
    return new ReplayState(minFence, catalogSignature, nextId, spans, newSegments, ageMs, replay);
  }

  ReplayState withReplay(@Nullable Replay newReplay) {
    return new ReplayState(
        minFence, catalogSignature, nextId, spans, segments, segmentAgeMs, newReplay);
  }
}
