package io.twofold.bench.workload;

import io.twofold.bench.BenchmarkOptions;
import io.twofold.bench.BenchmarkRun;
import io.twofold.bench.NodeProcesses;
import io.twofold.bench.load.LoadGenerator;
import io.twofold.bench.load.Measurement;
import io.twofold.bench.load.Outcome;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Check-ins while one node or zone has a fault. The fault begins a sixth into the measured window
 * and lasts 20 s, or half of the window if that is shorter.
 */
public final class FailoverWorkload implements Workload {
  private static final int MAX_FAULT_SECONDS = 20;

  private record FaultActions(Runnable begin, Runnable end) {}

  @Override
  public boolean isSteady() {
    return false;
  }

  @Override
  public Map<String, Object> measure(BenchmarkRun run, double rate) {
    BenchmarkOptions options = run.getOptions();
    if (options.durationSeconds() < 6) {
      throw new IllegalArgumentException("failover needs a duration of 6 s or more");
    }
    String nodeName =
        options.faultNode() != null
            ? options.faultNode()
            : run.listCoordinatorNodes().getFirst().name();
    FaultActions actions = createActions(run, nodeName);
    int beginSecond = options.durationSeconds() / 6;
    int endSecond = beginSecond + Math.min(MAX_FAULT_SECONDS, options.durationSeconds() / 2);
    FaultImpact impact = new FaultImpact(run.getFleet().getDepotCount());
    LoadGenerator.Observer observer =
        new LoadGenerator.Observer() {
          @Override
          public void onSecond(int second, Measurement measurement) {
            if (second == beginSecond) {
              run.getProgress().println(">>> fault begins: " + options.fault() + " " + nodeName);
              impact.begin(System.nanoTime());
              actions.begin().run();
            } else if (second == endSecond) {
              run.getProgress().println(">>> fault ends: " + nodeName + " returns");
              impact.end(System.nanoTime());
              actions.end().run();
            }
          }

          @Override
          public void onCheckIn(
              int depot, long scheduledNanos, long latencyNanos, Outcome outcome) {
            impact.onCheckIn(depot, scheduledNanos, latencyNanos, outcome);
          }
        };
    try {
      Map<String, Object> report =
          run.runPhase(run.createPhase(rate, createTraffic(run)), observer).summarize();
      report.put("fault", options.fault().name().toLowerCase(Locale.ROOT));
      report.put("fault_node", nodeName);
      report.put("fault_seconds", endSecond - beginSecond);
      report.putAll(impact.summarize());
      return report;
    } finally {
      actions.end().run();
    }
  }

  private static FaultActions createActions(BenchmarkRun run, String name) {
    return switch (run.getOptions().fault()) {
      case PAUSE -> createNodeActions(run, name, NodeProcesses::pause, NodeProcesses::resume);
      case KILL -> createNodeActions(run, name, NodeProcesses::kill, NodeProcesses::start);
      case RESTART -> createNodeActions(run, name, NodeProcesses::stop, NodeProcesses::start);
      case ISOLATE -> {
        NodeProcesses nodes = getLocalNodes(run);
        List<String> nodeNames = run.resolveNodeNames(name);
        yield new FaultActions(() -> nodes.partition(nodeNames), nodes::healNetwork);
      }
      case CUT -> {
        NodeProcesses nodes = getLocalNodes(run);
        List<String> peerNames = run.listNodesOfOtherRoles(name);
        yield new FaultActions(() -> nodes.cutLinks(name, peerNames), nodes::healNetwork);
      }
      case EXTERNAL -> new FaultActions(() -> {}, () -> {});
    };
  }

  private static FaultActions createNodeActions(
      BenchmarkRun run,
      String name,
      BiConsumer<NodeProcesses, String> begin,
      BiConsumer<NodeProcesses, String> end) {
    NodeProcesses nodes = getLocalNodes(run);
    List<String> nodeNames = run.resolveNodeNames(name);
    return new FaultActions(
        () -> nodeNames.parallelStream().forEach(nodeName -> begin.accept(nodes, nodeName)),
        () -> nodeNames.parallelStream().forEach(nodeName -> end.accept(nodes, nodeName)));
  }

  private static NodeProcesses getLocalNodes(BenchmarkRun run) {
    NodeProcesses processes = run.getTarget().processes();
    if (processes == null) {
      throw new IllegalArgumentException("failover needs a local cluster, or --fault external");
    }
    return processes;
  }
}
