package io.twofold.storage.memory;

import io.twofold.runtime.ByteSlice;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The C allocator, and unchecked access to its memory by address. A segment object for each slab
 * would add a cache miss to every access.
 */
@SuppressWarnings("restricted")
final class NativeMemory {
  static final int HUGE_PAGE_BYTES = 2 << 20;

  private static final int MADV_HUGEPAGE = 14;
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final ValueLayout.OfLong BIG_ENDIAN_LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);
  private static final MethodHandle ALIGNED_ALLOC =
      link(
          "aligned_alloc",
          FunctionDescriptor.of(
              ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
  private static final MethodHandle FREE =
      link("free", FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG));
  private static final MethodHandle MADVISE =
      link(
          "madvise",
          FunctionDescriptor.ofVoid(
              ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));

  private static final MethodHandle MEMSET =
      link(
          "memset",
          FunctionDescriptor.ofVoid(
              ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG));

  private NativeMemory() {}

  /** Returns the address of at least {@code byteCount} uninitialized bytes. */
  static long allocate(long byteCount, long alignment) {
    long address;
    try {
      address =
          (long) ALIGNED_ALLOC.invokeExact(alignment, (byteCount + alignment - 1) & -alignment);
    } catch (Throwable e) {
      throw new IllegalStateException("aligned_alloc failed", e);
    }
    if (address == 0) {
      throw new OutOfMemoryError("cannot allocate " + byteCount + " bytes of native memory");
    }
    return address;
  }

  static void free(long address) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new IllegalStateException("free failed", e);
    }
  }

  /** Asks for transparent huge pages. The kernel may decline, which costs only speed. */
  static void adviseHugePages(long address, long byteCount) {
    try {
      MADVISE.invokeExact(address, byteCount, MADV_HUGEPAGE);
    } catch (Throwable e) {
      throw new IllegalStateException("madvise failed", e);
    }
  }

  /** Takes the page faults of new memory in native code, where they delay no safepoint. */
  static void touch(long address, long byteCount) {
    try {
      MEMSET.invokeExact(address, 0, byteCount);
    } catch (Throwable e) {
      throw new IllegalStateException("memset failed", e);
    }
  }

  static ByteBuffer wrapBytes(long address, int length) {
    return ALL.asSlice(address, length).asByteBuffer();
  }

  static byte getByte(long address) {
    return ALL.get(ValueLayout.JAVA_BYTE, address);
  }

  static int getInt(long address) {
    return ALL.get(ValueLayout.JAVA_INT_UNALIGNED, address);
  }

  static long getBigEndianLong(long address) {
    return ALL.get(BIG_ENDIAN_LONG, address);
  }

  static void setInt(long address, int value) {
    ALL.set(ValueLayout.JAVA_INT_UNALIGNED, address, value);
  }

  static long getLong(long address) {
    return ALL.get(ValueLayout.JAVA_LONG_UNALIGNED, address);
  }

  static void setLong(long address, long value) {
    ALL.set(ValueLayout.JAVA_LONG_UNALIGNED, address, value);
  }

  static void clear(long address, int byteCount) {
    ALL.asSlice(address, byteCount).fill((byte) 0);
  }

  static void copy(long source, long target, int byteCount) {
    MemorySegment.copy(ALL, source, ALL, target, byteCount);
  }

  static void read(long address, byte[] target, int offset, int length) {
    MemorySegment.copy(ALL, ValueLayout.JAVA_BYTE, address, target, offset, length);
  }

  static byte[] read(long address, int length) {
    byte[] bytes = new byte[length];
    read(address, bytes, 0, length);
    return bytes;
  }

  static void write(long address, byte[] source, int offset, int length) {
    MemorySegment.copy(source, offset, ALL, ValueLayout.JAVA_BYTE, address, length);
  }

  static void write(long address, ByteSlice source) {
    write(address, source.array(), source.offset(), source.length());
  }

  private static MethodHandle link(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
