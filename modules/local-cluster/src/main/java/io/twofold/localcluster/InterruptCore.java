package io.twofold.localcluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The core that takes most device interrupts, as with a virtual disk that has one queue. An event
 * loop runs at half speed there, and the kernel leaves it for hundreds of milliseconds
 * (journal/threads.md).
 */
public final class InterruptCore {
  private static final Path INTERRUPTS = Path.of("/proc/interrupts");
  private static final Pattern COUNT = Pattern.compile("\\d{1,18}");

  /** A process with fewer cores cannot spare one. */
  private static final int MIN_CORE_COUNT = 16;

  private static final int CPU_SET_BYTES = 1024;

  private InterruptCore() {}

  /** Keeps this process's present and future threads off that core, if Linux reports one. */
  public static void excludeFromAffinity() {
    if (Runtime.getRuntime().availableProcessors() < MIN_CORE_COUNT) {
      return;
    }
    try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
      List<Integer> threadIds =
          tasks.map(task -> Integer.parseInt(task.getFileName().toString())).toList();
      findCore(Files.readAllLines(INTERRUPTS, ISO_8859_1))
          .ifPresent(core -> excludeCore(core, threadIds));
    } catch (IOException _) {
      // The files are absent, or a security policy refuses them. That costs only speed.
    }
  }

  /** Returns the core with over half of the numbered interrupts in {@code /proc/interrupts}. */
  static OptionalInt findCore(List<String> lines) {
    if (lines.isEmpty() || !lines.getFirst().matches("(\\s*CPU\\d{1,5})++\\s*")) {
      return OptionalInt.empty();
    }
    List<String[]> rows = lines.stream().map(line -> line.strip().split("\\s+", -1)).toList();
    String[] coreNames = rows.getFirst();
    long[] counts = new long[coreNames.length];
    for (String[] row : rows) {
      if (row[0].matches("\\d+:")
          && row.length > counts.length
          && Arrays.stream(row, 1, counts.length + 1).allMatch(COUNT.asMatchPredicate())) {
        Arrays.setAll(counts, index -> counts[index] + Long.parseLong(row[index + 1]));
      }
    }
    long totalCount = Arrays.stream(counts).sum();
    return IntStream.range(0, counts.length)
        .filter(index -> 2 * counts[index] > totalCount)
        .map(index -> Integer.parseInt(coreNames[index].substring("CPU".length())))
        .findFirst();
  }

  /** The kernel may refuse a call, which costs only speed. */
  private static void excludeCore(int core, List<Integer> threadIds) {
    MethodHandle getAffinity = linkFunction("sched_getaffinity");
    MethodHandle setAffinity = linkFunction("sched_setaffinity");
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(CPU_SET_BYTES);
      getAffinity.invokeExact(0, mask.byteSize(), mask);
      BitSet cores = BitSet.valueOf(mask.toArray(JAVA_BYTE));
      // A local node's ActiveProcessorCount can exceed the cores of its affinity.
      if (cores.cardinality() < MIN_CORE_COUNT) {
        return;
      }
      cores.clear(core);
      mask.fill((byte) 0).copyFrom(MemorySegment.ofArray(cores.toByteArray()));
      for (int threadId : threadIds) {
        setAffinity.invokeExact(threadId, mask.byteSize(), mask);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot exclude core " + core + " from the affinity", e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, ADDRESS));
  }
}
