package io.twofold.databases;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.runtime.process.Ports;
import io.twofold.runtime.process.Processes;
import io.twofold.runtime.process.Signal;
import io.twofold.runtime.process.Waiting;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A database server with its files in one directory. It outlives the program that starts it, and is
 * found again through its pid file. Closing stops it.
 */
public abstract class ServerProcess implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(5);
  private static final int LOG_TAIL_CHARS = 8000;

  final Path directory;
  final int port;

  /** Keeps the port of a killed server for its restart. */
  private @Nullable DatagramSocket rangePin;

  ServerProcess(Path directory, int port) {
    try {
      this.directory = Files.createDirectories(directory).toRealPath();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create " + directory, e);
    }
    this.port = port;
  }

  /** Prepares the data directory, and returns a command that has it as an argument. */
  abstract List<String> prepareCommand() throws IOException;

  abstract boolean isAcceptingConnections();

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public int getPort() {
    return port;
  }

  /** Starts the server unless it runs, and waits until it accepts connections. */
  public void start() {
    try {
      if (findProcess().isEmpty()) {
        if (!Waiting.waitUntil(PORT_RELEASE_TIMEOUT, () -> Ports.isFree(port))) {
          throw createFailure("port " + port + " is in use");
        }
        Process process = launchCommand(prepareCommand());
        Files.writeString(directory.resolve("pid"), process.pid() + "\n");
        Waiting.waitUntil(TIMEOUT, () -> !process.isAlive() || isAcceptingConnections());
      }
      Waiting.waitUntil(TIMEOUT, () -> findProcess().isEmpty() || isAcceptingConnections());
      if (findProcess().isEmpty() || !isAcceptingConnections()) {
        throw createFailure("the server accepts no connections");
      }
      unpinRange();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start " + this, e);
    }
  }

  /** Shuts the server down cleanly, without waiting for its clients. */
  public void stop() {
    unpinRange();
    List<ProcessHandle> processes = listProcesses();
    Signal.INT.sendTo(findProcess().stream().toList());
    Signal.CONT.sendTo(processes);
    awaitExit(processes);
  }

  /** Sends SIGKILL to the server and its child processes. */
  public void kill() {
    rangePin = rangePin != null ? rangePin : Ports.tryPinRange(port);
    Signal.STOP.sendTo(findProcess().stream().toList());
    List<ProcessHandle> processes = listProcesses();
    processes.forEach(ProcessHandle::destroyForcibly);
    awaitExit(processes);
  }

  private void unpinRange() {
    if (rangePin != null) {
      rangePin.close();
      rangePin = null;
    }
  }

  public void pause() {
    // Once stopped, the server forks no child that the second signal would miss.
    Signal.STOP.sendTo(findProcess().stream().toList());
    Signal.STOP.sendTo(listProcesses());
  }

  public void resume() {
    Signal.CONT.sendTo(listProcesses());
  }

  /** Copies the data directory of the stopped server, with its owners and permissions. */
  public void copyData() {
    runScript("rm -rf copy && cp -a data copy");
  }

  /** Exchanges the data directory of the stopped server with that of {@link #copyData}. */
  public void swapDataWithCopy() {
    runScript("mv data swapped && mv copy data && mv swapped copy");
  }

  @Override
  public void close() {
    stop();
  }

  /** Returns the running server. Its arguments are compared, because a pid can be reused. */
  public Optional<ProcessHandle> findProcess() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(directory.resolve("pid")).strip()))
          .filter(
              process ->
                  List.of(process.info().arguments().orElse(new String[0]))
                      .contains(getDataDirectory().toString()));
    } catch (IOException | NumberFormatException e) {
      return Optional.empty();
    }
  }

  @Override
  public String toString() {
    return String.valueOf(directory.getFileName());
  }

  void runCommand(List<String> command) throws IOException {
    if (launchCommand(command).onExit().join().exitValue() != 0) {
      throw createFailure(String.join(" ", command) + " failed");
    }
  }

  /** Starts a command whose output goes to the server's log. */
  private Process launchCommand(List<String> command) throws IOException {
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()))
        .start();
  }

  private IOException createFailure(String problem) {
    return new IOException(problem + describeLog());
  }

  /** Returns the end of the server's log as the rest of a message, or nothing if it has no log. */
  String describeLog() {
    Path file = directory.resolve("log");
    try {
      // SIGKILL can cut a character, which Files.readString would refuse.
      String log = new String(Files.readAllBytes(file), UTF_8);
      return ". The end of %s:%n%s"
          .formatted(file, log.substring(Math.max(0, log.length() - LOG_TAIL_CHARS)));
    } catch (IOException _) {
      return "";
    }
  }

  static boolean isOnPath(String program) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(entry -> Files.isExecutable(Path.of(entry, program)));
  }

  void runScript(String script) {
    try {
      runCommand(List.of("sh", "-c", script));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot change the data of " + this, e);
    }
  }

  private List<ProcessHandle> listProcesses() {
    return findProcess().stream()
        .flatMap(server -> Stream.concat(Stream.of(server), server.descendants()))
        .toList();
  }

  private void awaitExit(List<ProcessHandle> processes) {
    if (!Waiting.waitUntil(
        TIMEOUT,
        () ->
            processes.isEmpty()
                || (Ports.isFree(port) && processes.stream().allMatch(Processes::hasExited)))) {
      throw new IllegalStateException(
          this + " still runs after " + TIMEOUT.toSeconds() + " s" + describeLog());
    }
  }
}
