package io.twofold.transfer;

import static io.twofold.transfer.ExportLayout.COLLECTIONS;
import static io.twofold.transfer.ExportLayout.DATA_SUFFIX;
import static io.twofold.transfer.ExportLayout.OUTCOMES;
import static io.twofold.transfer.ExportLayout.TABLES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.twofold.configuration.CommandException;
import io.twofold.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The line count of each JSON Lines file of an export, since such a file is still valid if it is
 * truncated after a line. Exports of release 0.2.0 have no counts.
 */
public record LineCounts(Path export) {
  private static final Pattern ENTRY = Pattern.compile("(\\d{1,18}) (.+)");

  public void write() throws IOException {
    List<String> entries = new ArrayList<>();
    for (String subdirectory : List.of(TABLES, COLLECTIONS, OUTCOMES)) {
      for (Path file : Directories.list(export.resolve(subdirectory))) {
        if (file.toString().endsWith(DATA_SUFFIX)) {
          entries.add(countLines(file) + " " + export.relativize(file));
        }
      }
    }
    Files.write(getCountsFile(), entries);
  }

  /**
   * Throws {@link CommandException} if a file is missing or has lost lines, or one of {@code
   * requiredFiles} has no count.
   */
  void validate(List<Path> requiredFiles) throws IOException {
    if (!Files.exists(getCountsFile())) {
      throw new CommandException(getCountsFile() + " is missing. Copy the export again");
    }
    Set<Path> uncountedFiles = new TreeSet<>(requiredFiles);
    for (String line : Files.readAllLines(getCountsFile())) {
      Matcher entry = ENTRY.matcher(line);
      if (!entry.matches()) {
        throw new CommandException(
            "%s has the line '%.80s', expected a count and a path"
                .formatted(getCountsFile(), line));
      }
      Path file = export.resolve(entry.group(2));
      uncountedFiles.remove(file);
      if (!Files.exists(file)) {
        throw createError(file + " is missing");
      }
      long lineCount = countLines(file);
      if (lineCount < Long.parseLong(entry.group(1))) {
        throw createError(
            "%s has %d lines, expected %s".formatted(file, lineCount, entry.group(1)));
      }
    }
    if (!uncountedFiles.isEmpty()) {
      throw new CommandException(
          "%s has no count of %s. Copy the export again"
              .formatted(getCountsFile(), uncountedFiles));
    }
  }

  private CommandException createError(String problem) {
    return new CommandException(
        "%s. Copy the export again, or if that is intended, keep the file and lower its count in %s"
            .formatted(problem, getCountsFile()));
  }

  private Path getCountsFile() {
    return export.resolve(OUTCOMES).resolve("line-counts.txt");
  }

  private static long countLines(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
      return lines.count();
    }
  }
}
