package io.twofold.simulation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** The contents of a file, and enough history to take back its unsynced writes. */
final class SimulatedFile {
  private static final int SECTOR_BYTES = 512;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record UnsyncedWrite(int position, byte[] written, byte[] replaced, int previousSize) {}

  private final List<UnsyncedWrite> unsyncedWrites = new ArrayList<>();
  private byte[] contents;
  private int size;

  SimulatedFile(byte[] contents) {
    this.contents = contents;
    this.size = contents.length;
  }

  int size() {
    return size;
  }

  byte[] copyContents() {
    return Arrays.copyOf(contents, size);
  }

  void read(long position, ByteBuffer target) {
    if (position < size) {
      target.put(contents, (int) position, Math.min(target.remaining(), size - (int) position));
    }
  }

  void write(int position, ByteBuffer source) {
    byte[] written = new byte[source.remaining()];
    source.get(written);
    int end = position + written.length;
    if (end > contents.length) {
      contents = Arrays.copyOf(contents, Math.max(end, contents.length * 2));
    }
    unsyncedWrites.add(
        new UnsyncedWrite(position, written, Arrays.copyOfRange(contents, position, end), size));
    System.arraycopy(written, 0, contents, position, written.length);
    size = Math.max(size, end);
  }

  void sync() {
    unsyncedWrites.clear();
  }

  /** Takes back all unsynced writes, then keeps each whole, not at all, or a part of it. */
  void loseUnsyncedWrites(RandomGenerator random) {
    for (UnsyncedWrite write : unsyncedWrites.reversed()) {
      System.arraycopy(write.replaced, 0, contents, write.position, write.replaced.length);
      size = write.previousSize;
    }
    for (UnsyncedWrite write : unsyncedWrites) {
      int length = write.written.length;
      switch (random.nextInt(4)) {
        case 0 -> keepRange(write, 0, length);
        case 1 -> keepRange(write, 0, random.nextInt(length + 1));
        case 2 -> keepRandomSectors(write, random);
        default -> {}
      }
    }
    unsyncedWrites.clear();
  }

  private void keepRandomSectors(UnsyncedWrite write, RandomGenerator random) {
    int start = 0;
    while (start < write.written.length) {
      int sectorEnd = start + SECTOR_BYTES - (write.position + start) % SECTOR_BYTES;
      int end = Math.min(write.written.length, sectorEnd);
      if (random.nextBoolean()) {
        keepRange(write, start, end);
      }
      start = end;
    }
  }

  private void keepRange(UnsyncedWrite write, int start, int end) {
    System.arraycopy(write.written, start, contents, write.position + start, end - start);
    size = Math.max(size, write.position + end);
  }

  void flipBit(int position, int bitIndex) {
    contents[Objects.checkIndex(position, size)] ^= (byte) (1 << bitIndex);
  }

  /** Returns the size without trailing zeros, which a preallocated file has many of. */
  int getUsedSize() {
    int end = size;
    while (end > 0 && contents[end - 1] == 0) {
      end--;
    }
    return end;
  }
}
