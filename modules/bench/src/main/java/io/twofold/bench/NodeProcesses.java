package io.twofold.bench;

import io.twofold.model.TransactionService;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The processes of a cluster on this machine, by node name. */
public interface NodeProcesses {
  /** Returns the node's process, unless it is stopped. */
  Optional<ProcessHandle> findProcess(String nodeName);

  void pause(String nodeName);

  void resume(String nodeName);

  void kill(String nodeName);

  /** Stops the node gracefully. */
  void stop(String nodeName);

  /** Drops all messages between the nodes of {@code side} and the others. Clients reach both. */
  void partition(List<String> side);

  /** Drops all messages between one node and {@code peerNames}. Both still reach the others. */
  void cutLinks(String nodeName, List<String> peerNames);

  void healNetwork();

  /** Starts the node unless it is running. */
  void start(String nodeName);

  /** Runs {@code task} with a client that shares no connection or queue with another. */
  <T> T callWithNewClient(Function<TransactionService, T> task);

  Path getDataDirectory(String nodeName);
}
