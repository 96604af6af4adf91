package io.twofold.localcluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.Collection;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that lists the ids of the nodes to which a local node's messages are dropped. It lets a
 * test partition the network without privileges. An absent file blocks nothing.
 */
public record BlockedPeersFile(Path path) {
  private static final Logger LOG = LoggerFactory.getLogger(BlockedPeersFile.class);

  void write(Collection<Integer> nodeIds) {
    try {
      Files.createDirectories(path.getParent());
      Path temporaryFile = path.resolveSibling(path.getFileName() + ".tmp");
      Files.write(temporaryFile, nodeIds.stream().map(String::valueOf).toList());
      Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + path, e);
    }
  }

  /** Passes the file's ids to a listener now and, from a new thread, after each change. */
  public void watch(Consumer<Set<Integer>> listener) throws IOException {
    WatchService watcher = path.getFileSystem().newWatchService();
    Path directory = Files.createDirectories(path.toAbsolutePath().getParent());
    directory.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
    listener.accept(read());
    Thread.ofPlatform().daemon().name("blocked-peers").start(() -> follow(watcher, listener));
  }

  private void follow(WatchService watcher, Consumer<Set<Integer>> listener) {
    try (watcher) {
      for (WatchKey key = watcher.take(); key.isValid(); key = watcher.take()) {
        key.pollEvents();
        key.reset();
        listener.accept(read());
      }
    } catch (IOException | InterruptedException e) {
      LOG.warn("stopped watching {}", path, e);
    }
  }

  private Set<Integer> read() throws IOException {
    try {
      return Files.readAllLines(path).stream().map(Integer::valueOf).collect(Collectors.toSet());
    } catch (NoSuchFileException e) {
      return Set.of();
    }
  }
}
