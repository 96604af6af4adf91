package io.twofold.cli;

import io.twofold.configuration.CommandException;
import io.twofold.configuration.ConfigFile;
import io.twofold.configuration.credentials.NodeSecurity;
import io.twofold.localcluster.BlockedPeersFile;
import io.twofold.localcluster.InterruptCore;
import io.twofold.localcluster.MachineSize;
import io.twofold.runtime.process.Processes;
import io.twofold.topology.ClusterConfig;
import io.twofold.topology.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code twofold node}. */
@Command(name = "node", description = "Run one node in the foreground, until it is signalled.")
@SuppressWarnings("NullAway.Init")
final class NodeCommand implements Callable<Integer> {
  private static final long OWNER_POLL_INTERVAL_NANOS = 1_000_000_000;

  @Mixin private NodeOptions node;

  @Option(
      names = "--loops",
      paramLabel = "COUNT",
      description =
          "The number of event loops. The node adds follower loops: one fewer, but at least one."
              + " Default: sized to the machine.")
  private int loopCount = MachineSize.detect().getLoopCount(1);

  @Option(
      names = "--bind-host",
      paramLabel = "HOST",
      description = "The address to listen on, such as 0.0.0.0. Default: the node's host.")
  private @Nullable String bindHost;

  @Option(names = "--exit-with-process", hidden = true)
  private @Nullable Long ownerPid;

  @Option(names = "--blocked-peers-file", hidden = true)
  private @Nullable Path blockedPeersFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (ownerPid != null) {
      ProcessHandle owner =
          ProcessHandle.of(ownerPid)
              .orElseThrow(() -> new CommandException("process " + ownerPid + " has exited"));
      Thread.ofPlatform().daemon().name("owner-monitor").start(() -> haltAfterExit(owner));
    }
    QueuedOutput.replaceStandardError();
    // A peer that returns under a new IP address is refused until its name resolves to that (R42).
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    InterruptCore.excludeFromAffinity();
    ClusterConfig config = node.readConfig();
    NodeConfig self = ConfigFile.getNode(config, node.getName());
    String host = bindHost != null ? bindHost : self.host();
    NodeSecurity security = NodeSecurity.load(node.getFile(), config, node.getName(), host);
    NodeProcess process =
        NodeProcess.start(config, self, host, security, node.getDataDirectory(), loopCount);
    if (blockedPeersFile != null) {
      new BlockedPeersFile(blockedPeersFile).watch(process.runtime()::setBlockedPeers);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(process::close, "shutdown"));
    Thread.currentThread().join();
    return 0;
  }

  /** Polls, because {@code ProcessHandle#onExit} waits until the owner's parent has reaped it. */
  private static void haltAfterExit(ProcessHandle owner) {
    while (!Processes.hasExited(owner)) {
      LockSupport.parkNanos(OWNER_POLL_INTERVAL_NANOS);
    }
    Runtime.getRuntime().halt(1);
  }
}
