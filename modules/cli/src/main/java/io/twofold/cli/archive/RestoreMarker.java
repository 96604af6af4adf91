package io.twofold.cli.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.archive.BlockingTask;
import io.twofold.backup.OutputDirectory;
import io.twofold.configuration.CommandException;
import io.twofold.configuration.DataDirectory;
import io.twofold.runtime.system.SystemDisk;
import io.twofold.storage.Directories;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The file that marks a directory as an unfinished restore from an archive. It records what was
 * asked for and the point that was chosen, and is locked while a command works there.
 */
public final class RestoreMarker implements Closeable {
  public static final String FILE_NAME = "archive-restore-in-progress";

  private final Path file;
  private final FileChannel channel;

  private RestoreMarker(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Locks the marker in {@code directory}, or creates one under {@code emptyDirectoryClaim}. */
  static RestoreMarker acquire(Path directory, BlockingTask<OutputDirectory> emptyDirectoryClaim)
      throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      try (var _ = emptyDirectoryClaim.run()) {
        Files.createFile(file);
      }
      Directories.sync(directory);
    }
    FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.READ, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    if (channel.tryLock() == null || !Files.exists(file)) {
      channel.close();
      throw new CommandException("another command is restoring to " + directory);
    }
    return new RestoreMarker(file, channel);
  }

  /** Marks {@code target} before the archive is read, which may fail too. */
  public static void markDirectory(DataDirectory target) throws IOException {
    acquire(target.path(), target::claimForRestore).close();
  }

  /** Undoes {@link #markDirectory}, or throws if that restore is running or has written data. */
  public static void unmarkDirectory(DataDirectory target) throws IOException {
    if (Files.exists(target.path().resolve(FILE_NAME))) {
      try (RestoreMarker marker = acquire(target.path(), target::claimForRestore);
          var _ = OutputDirectory.claim(target.path(), FILE_NAME, SystemDisk.LOCK_FILE_NAME)) {
        marker.deleteFile();
      }
    }
  }

  /** Returns the point that an interrupted restore chose for the same {@code request}. */
  OptionalLong findPointNumber(String request) throws IOException {
    String text = new String(Channels.newInputStream(channel.position(0)).readAllBytes(), UTF_8);
    Matcher matcher = Pattern.compile(Pattern.quote(request) + "\n(\\d{1,18})\n").matcher(text);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  /** Forgets the interrupted restore, before its files are deleted. */
  void clearRequest() throws IOException {
    channel.truncate(0).force(true);
  }

  void recordRequest(String request, long pointNumber) throws IOException {
    Channels.newOutputStream(channel.position(0))
        .write((request + "\n" + pointNumber + "\n").getBytes(UTF_8));
  }

  /** Marks the restore as finished. */
  void deleteFile() throws IOException {
    Files.delete(file);
    Directories.sync(requireNonNull(file.toAbsolutePath().getParent()));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
