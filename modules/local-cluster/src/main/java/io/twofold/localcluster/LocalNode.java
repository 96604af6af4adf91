package io.twofold.localcluster;

import io.twofold.configuration.CommandException;
import io.twofold.configuration.ConfigFile;
import io.twofold.runtime.process.Ports;
import io.twofold.runtime.process.Signal;
import io.twofold.runtime.process.Waiting;
import io.twofold.topology.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The process of one node of a local cluster, which is found again through its pid file. */
record LocalNode(Path configFile, NodeConfig config) {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(20);

  Path getDataDirectory() {
    return ConfigFile.getDataDirectory(configFile, config.name());
  }

  Path getLogFile() {
    return configFile.resolveSibling("logs").resolve(config.name() + ".log");
  }

  BlockedPeersFile getBlockedPeersFile() {
    return new BlockedPeersFile(getPidFile().resolveSibling(config.name() + ".blocked-peers"));
  }

  /** Returns whether the cluster is known to have removed the node, whose entry stays. */
  boolean isRemoved() {
    return Files.exists(getRemovalFile());
  }

  void recordRemoval() {
    try {
      Files.write(getRemovalFile(), new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot record the removal of " + config.name(), e);
    }
  }

  private Path getRemovalFile() {
    return getPidFile().resolveSibling(config.name() + ".removed");
  }

  private Path getPidFile() {
    return configFile.resolveSibling("run").resolve(config.name() + ".pid");
  }

  private List<String> listIdentifyingArguments() {
    return List.of("node", "--config", configFile.toString(), "--name", config.name());
  }

  /** Returns the running process. Its arguments are compared, because a pid can be reused. */
  Optional<ProcessHandle> findProcess() {
    long pid;
    try {
      pid = Long.parseLong(Files.readString(getPidFile()).strip());
    } catch (IOException | NumberFormatException e) {
      return Optional.empty();
    }
    return ProcessHandle.of(pid)
        .filter(
            process -> {
              List<String> arguments = List.of(process.info().arguments().orElse(new String[0]));
              return Collections.indexOfSubList(arguments, listIdentifyingArguments()) >= 0;
            });
  }

  void start(Installation installation, List<String> javaOptions, List<String> nodeOptions) {
    if (!Waiting.waitUntil(Duration.ofSeconds(5), this::arePortsFree)) {
      throw new CommandException(
          "cannot start %s: one of its ports %s is in use".formatted(config.name(), listPorts()));
    }
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    installation.findCacheOption().ifPresent(command::add);
    command.addAll(javaOptions);
    command.add("io.twofold.cli.Main");
    command.addAll(listIdentifyingArguments());
    command.addAll(nodeOptions);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    builder.environment().put("CLASSPATH", installation.classPath());
    try {
      Files.createDirectories(getLogFile().getParent());
      Files.createDirectories(getPidFile().getParent());
      Process process = builder.start();
      Files.writeString(getPidFile(), process.pid() + "\n");
      Waiting.waitUntil(EXIT_TIMEOUT, () -> !process.isAlive() || findProcess().isPresent());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + config.name(), e);
    }
  }

  /** Sends a signal, unless the node is stopped. */
  void sendSignal(Signal signal) {
    signal.sendTo(findProcess().stream().toList());
  }

  /** Waits for the process to exit, and kills it if it does not. */
  void awaitExit() {
    if (!Waiting.waitUntil(EXIT_TIMEOUT, () -> findProcess().isEmpty())) {
      findProcess().ifPresent(ProcessHandle::destroyForcibly);
      if (!Waiting.waitUntil(EXIT_TIMEOUT, () -> findProcess().isEmpty())) {
        throw new CommandException(config.name() + " still runs 20 s after SIGKILL");
      }
    }
    // A dying process loses its arguments before it releases its files and ports.
    Waiting.waitUntil(Duration.ofSeconds(2), this::arePortsFree);
  }

  String readLogTail() {
    try (Stream<String> lines = Files.lines(getLogFile())) {
      List<String> all = lines.toList();
      return String.join("\n", all.subList(Math.max(0, all.size() - 20), all.size()));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the log of " + config.name(), e);
    }
  }

  private List<Integer> listPorts() {
    return List.of(config.peerPort(), config.grpcPort(), config.httpPort());
  }

  private boolean arePortsFree() {
    return listPorts().stream().allMatch(Ports::isFree);
  }
}
