package io.twofold.topology.health;

import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.runtime.Disk;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.MemoryPlan;
import io.twofold.runtime.NodeRuntime;
import io.twofold.runtime.PeerIdentity;
import io.twofold.runtime.Settings;
import io.twofold.runtime.SyncMarker;
import io.twofold.runtime.VersionRange;
import io.twofold.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A view of a node's runtime whose messages bypass a cut link between two coordinator nodes. Moving
 * leaders would not help there, since clients call both ends of the link.
 */
public final class RelayingRuntime implements NodeRuntime {
  private final NodeRuntime runtime;
  private final LinkMonitor links;
  private final List<EventLoop> loops;
  private final List<EventLoop> followerLoops;

  public RelayingRuntime(NodeRuntime runtime) {
    this.runtime = runtime;
    links = new LinkMonitor(runtime.loops().getFirst(), Topology.LINK_REPORT_ADDRESS);
    List<EventLoop> directLoops =
        Stream.concat(runtime.loops().stream(), runtime.followerLoops().stream())
            .distinct()
            .toList();
    Relays relays = new Relays(directLoops, links);
    Map<EventLoop, EventLoop> views =
        directLoops.stream()
            .collect(
                Collectors.toMap(
                    Function.identity(), loop -> new RelayingLoop(loop, relays, links)));
    loops = runtime.loops().stream().map(views::get).toList();
    followerLoops = runtime.followerLoops().stream().map(views::get).toList();
  }

  /** Returns the monitor of the direct links, which the {@link Topology} must drive. */
  public LinkMonitor getLinks() {
    return links;
  }

  @Override
  public List<EventLoop> loops() {
    return loops;
  }

  @Override
  public List<EventLoop> followerLoops() {
    return followerLoops;
  }

  @Override
  public int nodeId() {
    return runtime.nodeId();
  }

  @Override
  public Disk disk() {
    return runtime.disk();
  }

  @Override
  public SyncMarker syncMarker() {
    return runtime.syncMarker();
  }

  @Override
  public MemoryPlan getMemoryPlan(Settings settings) {
    return runtime.getMemoryPlan(settings);
  }

  @Override
  public MeterRegistry meters() {
    return runtime.meters();
  }

  @Override
  public Executor createWorker(String name, int threadCount) {
    return runtime.createWorker(name, threadCount);
  }

  @Override
  public Executor createBatchWorker(String name) {
    return runtime.createBatchWorker(name);
  }

  @Override
  public void setPeerAddress(int nodeId, String host, int port) {
    runtime.setPeerAddress(nodeId, host, port);
  }

  @Override
  public VersionRange getSupportedVersions() {
    return runtime.getSupportedVersions();
  }

  @Override
  public void setIdentity(PeerIdentity identity) {
    runtime.setIdentity(identity);
  }

  @Override
  public Map<Integer, PeerIdentity> getPeerIdentities() {
    return runtime.getPeerIdentities();
  }

  @Override
  public void setRevokedCertificates(Set<String> nodeNames) {
    runtime.setRevokedCertificates(nodeNames);
  }

  @Override
  public void halt(Throwable cause) {
    runtime.halt(cause);
  }
}
