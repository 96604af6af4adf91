package io.twofold.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;

/** Everything that one node uses from its machine. Thread-safe. */
public interface NodeRuntime {
  int nodeId();

  /** Returns the node's event loops. The list never changes. */
  List<EventLoop> loops();

  /**
   * Returns the loops for replicas that usually follow. They have little work, and each commit
   * waits for it, so they are separate from {@link #loops}. The list never changes.
   */
  List<EventLoop> followerLoops();

  /** Returns the node's data directory. */
  Disk disk();

  /**
   * Returns a store that survives a process crash but not a machine restart, and lies outside the
   * data directory, so that it cannot be rolled back together with it.
   */
  SyncMarker syncMarker();

  MeterRegistry meters();

  /** Returns the node's one plan. {@code settings} are those that the node was started with. */
  MemoryPlan getMemoryPlan(Settings settings);

  /**
   * Creates an executor for blocking work. With one thread, tasks run in submission order. A task
   * that throws stops the node. Results return through {@link EventLoop#execute}.
   */
  Executor createWorker(String name, int threadCount);

  /**
   * Returns a one-thread worker for tasks that each take all waiting work. While the node is busy
   * it may delay them, which makes them fewer.
   */
  default Executor createBatchWorker(String name) {
    return createWorker(name, 1);
  }

  /** Sets or replaces the network address of a peer. Messages to unknown peers are dropped. */
  void setPeerAddress(int nodeId, String host, int port);

  /** Returns the cluster versions of the node's release. Only the simulator varies them. */
  VersionRange getSupportedVersions();

  /**
   * Sets what this node presents to its peers, and disconnects those that no longer match. It also
   * sets {@link EventLoop#getClusterVersion}.
   */
  void setIdentity(PeerIdentity identity);

  /**
   * Returns what each peer last presented to this process, matching or not, by ascending node id.
   */
  Map<Integer, PeerIdentity> getPeerIdentities();

  /** Refuses peers that present the certificate of one of {@code nodeNames}, connected ones too. */
  void setRevokedCertificates(Set<String> nodeNames);

  /** Stops the node at once, because continuing could lose data or give a wrong answer. */
  void halt(Throwable cause);
}
