package io.twofold.experiments;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.TreeMap;

/**
 * The exact CPU time and allocation of this process so far, by kind of thread.
 *
 * @param byKind keyed by thread group and name without its number, such as {@code row/loop}
 */
record ThreadCosts(Map<String, Cost> byKind) {
  /** The threads that are not Java's: the collector, the compilers and RocksDB's compactions. */
  static final String NATIVE = "native";

  /** The prefix of the threads that belong to no node. */
  static final String CLIENT_GROUP = "main/";

  record Cost(double cpuNanos, double allocatedBytes) {
    static final Cost ZERO = new Cost(0, 0);

    Cost plus(Cost other) {
      return new Cost(cpuNanos + other.cpuNanos, allocatedBytes + other.allocatedBytes);
    }

    Cost times(double factor) {
      return new Cost(cpuNanos * factor, allocatedBytes * factor);
    }
  }

  /** Also renames each thread to its kind, which is how a profile then names it. */
  static ThreadCosts read() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Map<String, Cost> byKind = new TreeMap<>();
    long javaCpuNanos = 0;
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      ThreadGroup group = thread.getThreadGroup();
      if (group != null) {
        if (!thread.getName().contains("/")) {
          thread.setName(group.getName() + "/" + thread.getName().replaceAll("[-\\d]+$", ""));
        }
        long cpuNanos = threads.getThreadCpuTime(thread.threadId());
        long allocatedBytes = threads.getThreadAllocatedBytes(thread.threadId());
        byKind.merge(
            thread.getName(), new Cost((double) cpuNanos, (double) allocatedBytes), Cost::plus);
        javaCpuNanos += cpuNanos;
      }
    }
    long processCpuNanos =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    byKind.put(NATIVE, new Cost((double) (processCpuNanos - javaCpuNanos), 0));
    return new ThreadCosts(byKind);
  }

  /** Returns the costs of one of the {@code checkInCount} check-ins since {@code start}. */
  ThreadCosts computeAverageSince(ThreadCosts start, long checkInCount) {
    Map<String, Cost> averages = new TreeMap<>(byKind);
    averages.replaceAll(
        (kind, cost) ->
            cost.plus(start.byKind.getOrDefault(kind, Cost.ZERO).times(-1))
                .times(1.0 / checkInCount));
    return new ThreadCosts(averages);
  }

  Cost getTotal() {
    return byKind.values().stream().reduce(Cost.ZERO, Cost::plus);
  }

  /** Returns the total without the client and the load generator. */
  Cost getNodeTotal() {
    return byKind.entrySet().stream()
        .filter(entry -> !entry.getKey().startsWith(CLIENT_GROUP))
        .map(Map.Entry::getValue)
        .reduce(Cost.ZERO, Cost::plus);
  }
}
