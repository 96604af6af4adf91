package io.twofold.topology.restart;

import io.twofold.model.ShardId;
import io.twofold.raft.EpochCut;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.DecodingException;
import io.twofold.runtime.Message;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest restart epochs that a node has adopted, and the revocations that it knows.
 *
 * @param rootId the id of the operator's recovery epoch, which is the parent of the first one
 * @param epochs each is the child of the previous one
 */
record RestartHistory(long rootId, List<RestartEpoch> epochs, List<Revocation> revocations)
    implements Message {
  private static final int FORMAT_VERSION = 1;

  /** Retained although all members have passed them, for members that the metadata lacks. */
  private static final int MIN_EPOCH_COUNT = 16;

  private static final int MAX_EPOCH_COUNT = 256;
  private static final int MAX_REVOCATION_COUNT = 32;

  /** Identifies the last epoch of a history. */
  record Head(long number, long id) {
    static Head parseText(String text) {
      String[] fields = text.split("/", 2);
      return new Head(Long.parseLong(fields[0]), Long.parseUnsignedLong(fields[1], 16));
    }

    String toText() {
      return number + "/" + Long.toHexString(id);
    }
  }

  static RestartHistory createEmpty(long rootId) {
    return new RestartHistory(rootId, List.of(), List.of());
  }

  Head getHead() {
    return epochs.isEmpty()
        ? new Head(0, rootId)
        : new Head(epochs.getLast().number(), epochs.getLast().id());
  }

  /** Returns the last epoch before the first revoked one. */
  Head findUnrevokedHead() {
    return epochs.stream()
        .filter(epoch -> findRevocation(epoch).isPresent())
        .findFirst()
        .map(epoch -> new Head(epoch.number() - 1, epoch.parentId()))
        .orElseGet(this::getHead);
  }

  @Nullable EpochCut findLatestCut(ShardId shard) {
    for (RestartEpoch epoch : epochs.reversed()) {
      EpochCut cut = epoch.cuts().get(shard);
      if (cut != null) {
        return cut;
      }
    }
    return null;
  }

  boolean namesStart(ShardId shard, EpochCut cut) {
    EpochCut latest = findLatestCut(shard);
    return latest != null && latest.startId() == cut.startId();
  }

  long getMetadataVersion() {
    return epochs.isEmpty() ? 0 : epochs.getLast().metadataVersion();
  }

  /** Returns the revocation of the earliest revoked epoch of this history. */
  Optional<Revocation> findOwnRevocation() {
    return epochs.stream().flatMap(epoch -> findRevocation(epoch).stream()).findFirst();
  }

  Optional<Revocation> findRevocation(RestartEpoch epoch) {
    return revocations.stream()
        .filter(revocation -> revocation.epochId() == epoch.id())
        .findFirst();
  }

  /** Returns the epochs of {@code other} that follow this history, up to a revoked one. */
  List<RestartEpoch> listSuccessorsIn(RestartHistory other) {
    Head head = getHead();
    boolean hasDroppedChild =
        !other.epochs.isEmpty() && other.epochs.getFirst().number() > head.number + 1;
    return other.epochs.stream()
        .dropWhile(epoch -> !hasDroppedChild && epoch.parentId() != head.id)
        .takeWhile(epoch -> findRevocation(epoch).or(() -> other.findRevocation(epoch)).isEmpty())
        .toList();
  }

  /**
   * Returns what {@code other}, which {@code nodeId} presents, shows against this history (R304).
   */
  Optional<Revocation> findRefutationIn(RestartHistory other, int nodeId) {
    return epochs.stream()
        .flatMap(epoch -> other.findRevocation(epoch).stream())
        .findFirst()
        .or(
            () ->
                findLosingSibling(other)
                    .map(
                        epoch ->
                            new Revocation(
                                epoch.id(),
                                nodeId,
                                "%s has lost a commit: the data directory of nodes [%d] is from another restart epoch"
                                    .formatted(ShardId.METADATA, nodeId))));
  }

  /** If the histories have dropped the siblings at which they diverge, neither dominates. */
  private Optional<RestartEpoch> findLosingSibling(RestartHistory other) {
    for (RestartEpoch epoch : epochs) {
      for (RestartEpoch rival : other.epochs) {
        if (rival.number() == epoch.number() && rival.id() != epoch.id()) {
          boolean dominates = rival.parentId() == epoch.parentId() && epoch.dominates(rival);
          return dominates ? Optional.empty() : Optional.of(epoch);
        }
      }
    }
    return Optional.empty();
  }

  /** Returns this history with the epochs that {@code source} retains up to {@code last}. */
  RestartHistory withEpochsOf(RestartHistory source, RestartEpoch last) {
    return new RestartHistory(
        rootId,
        source.epochs.stream().filter(epoch -> epoch.number() <= last.number()).toList(),
        revocations);
  }

  /** {@code haveAllMembersPassed} says that none needs the earlier cuts any more. */
  RestartHistory withChild(RestartEpoch child, boolean haveAllMembersPassed) {
    return new RestartHistory(
        rootId,
        appendBounded(epochs, child, haveAllMembersPassed ? MIN_EPOCH_COUNT : MAX_EPOCH_COUNT),
        List.of());
  }

  RestartHistory withRevocation(Revocation revocation) {
    return new RestartHistory(
        rootId, epochs, appendBounded(revocations, revocation, MAX_REVOCATION_COUNT));
  }

  private static <T> List<T> appendBounded(List<T> list, T element, int maxSize) {
    return Stream.concat(list.stream(), Stream.of(element))
        .skip(Math.max(0, list.size() + 1 - maxSize))
        .toList();
  }

  static RestartHistory decode(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new DecodingException(
          "the restart epochs have format version %d, expected %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    return new RestartHistory(
        reader.readLong(),
        reader.readList(RestartEpoch::decode),
        reader.readList(Revocation::decode));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeByte(FORMAT_VERSION)
        .writeLong(rootId)
        .writeList(epochs, RestartEpoch::encode)
        .writeList(revocations, Revocation::encode);
  }

  String toText() {
    return Base64.getEncoder().encodeToString(toBytes());
  }

  static RestartHistory parseText(String text) {
    return decode(new ByteReader(Base64.getDecoder().decode(text)));
  }
}
