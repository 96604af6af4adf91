package io.twofold.document.cold;

import static java.util.Objects.requireNonNull;

import io.twofold.objectstore.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads records from segments. It blocks, caches nothing and needs no cluster. Thread-safe. */
public record SegmentReader(ObjectStore store) implements ColdSource {
  /** Reading this many unneeded bytes costs less than another request. */
  private static final int MAX_GAP_BYTES = 32 << 10;

  private static final int MAX_RANGE_BYTES = 1 << 20;

  private static final Comparator<ColdPointer> STORAGE_ORDER =
      Comparator.<ColdPointer>comparingLong(pointer -> pointer.segment().generation())
          .thenComparingLong(pointer -> pointer.segment().number())
          .thenComparingInt(ColdPointer::offset);

  /** Returns completed futures. */
  @Override
  public List<CompletableFuture<ColdRead>> readRecords(List<ColdPointer> pointers) {
    Map<ColdPointer, CompletableFuture<ColdRead>> results = new HashMap<>();
    for (List<ColdPointer> range : groupIntoRanges(pointers)) {
      List<ColdRead> reads = readRange(range);
      for (int index = 0; index < range.size(); index++) {
        results.put(range.get(index), CompletableFuture.completedFuture(reads.get(index)));
      }
    }
    return pointers.stream().map(pointer -> requireNonNull(results.get(pointer))).toList();
  }

  /** Divides {@code pointers} into lists that one request each can read. */
  static List<List<ColdPointer>> groupIntoRanges(List<ColdPointer> pointers) {
    List<List<ColdPointer>> ranges = new ArrayList<>();
    for (ColdPointer pointer : pointers.stream().sorted(STORAGE_ORDER).toList()) {
      if (ranges.isEmpty() || !canExtend(ranges.getLast(), pointer)) {
        ranges.add(new ArrayList<>());
      }
      ranges.getLast().add(pointer);
    }
    return ranges;
  }

  private static boolean canExtend(List<ColdPointer> range, ColdPointer next) {
    ColdPointer last = range.getLast();
    return last.segment().equals(next.segment())
        && next.offset() - last.offset() - last.length() <= MAX_GAP_BYTES
        && next.offset() + next.length() - range.getFirst().offset() <= MAX_RANGE_BYTES;
  }

  static int measureRange(List<ColdPointer> range) {
    return range.getLast().offset() + range.getLast().length() - range.getFirst().offset();
  }

  /** Reads one list of {@link #groupIntoRanges}. */
  List<ColdRead> readRange(List<ColdPointer> range) {
    ColdPointer first = range.getFirst();
    try {
      byte[] bytes =
          store.readRange(first.segment().formatName(), first.offset(), measureRange(range));
      return range.stream()
          .map(pointer -> extractRecord(pointer, bytes, pointer.offset() - first.offset()))
          .toList();
    } catch (NoSuchFileException _) {
      return failRange(range, "the object does not exist");
    } catch (IOException e) {
      return failRange(range, ObjectStore.describeException(e));
    }
  }

  static List<ColdRead> failRange(List<ColdPointer> range, String problem) {
    return Collections.nCopies(range.size(), ColdRead.Failed.create(range.getFirst(), problem));
  }

  private static ColdRead extractRecord(ColdPointer pointer, byte[] bytes, int start) {
    return SegmentWriter.computeChecksum(bytes, start, pointer.length()) == pointer.checksum()
        ? new ColdRead.Found(Arrays.copyOfRange(bytes, start, start + pointer.length()))
        : ColdRead.Failed.create(
            pointer, "the record at offset " + pointer.offset() + " has a wrong checksum");
  }
}
