package io.twofold.bench;

/** What an operator does to a cluster beyond its API. Each call blocks, and throws if it fails. */
public interface ClusterOperator {
  /** Returns the processes of the present members. */
  NodeProcesses getProcesses();

  /** Returns whether the nodes started with the previous release, and so can be upgraded. */
  boolean hasPreviousRelease();

  /** Selects the previous or the current release for a node's next start. */
  void selectRelease(String nodeName, boolean isPrevious);

  /** Starts and adds one node of each role. */
  void addNodes();

  /** Kills a node, and starts it with an empty data directory. */
  void replaceDisk(String nodeName);

  /** Returns once every node is up, and every replica is current and where it belongs. */
  void awaitSettled();

  /**
   * Kills all nodes, deletes their data and restores the archive's latest point. The transactions
   * of the {@link BenchmarkTarget} then go to the new cluster.
   */
  void destroyAndRestore();
}
