package io.twofold.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs the node of {@link EmbeddedCluster#writeConfig} as a process that ends with the test's. */
final class NodeCommands {
  private NodeCommands() {}

  static List<String> createCommand(Path configFile, String... javaOptions) {
    return createCommand(configFile, ProcessHandle.current().pid(), javaOptions);
  }

  static List<String> createCommand(Path configFile, long ownerPid, String... javaOptions) {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(List.of(javaOptions));
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "node",
            "--config=" + configFile,
            "--name=" + EmbeddedCluster.NODE_NAME,
            "--loops=1",
            "--exit-with-process=" + ownerPid));
    return command;
  }
}
