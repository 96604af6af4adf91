package io.twofold.configuration.credentials;

import io.twofold.configuration.CommandException;
import io.twofold.objectstore.DirectoryObjectStore;
import io.twofold.objectstore.ObjectStore;
import io.twofold.objectstore.StoreUrl;
import io.twofold.s3.S3Access;
import io.twofold.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Opens the stores of archives. The keys of an S3 service come from the file {@link #FILE_NAME}
 * beside the configuration file or, without that, from the environment.
 *
 * @param configFile null if the command has none
 */
public record ArchiveStores(@Nullable Path configFile) implements ObjectStore.Factory {
  static final String FILE_NAME = "archive-credentials";

  /** A line of a shell script or of a profile of the AWS tools. */
  private static final Pattern ASSIGNMENT =
      Pattern.compile("(?:export\\s+)?(\\w+)\\s*=\\s*([\"']?)(.*)\\2");

  /** Parses a command's argument, in which a path may be relative. */
  public static StoreUrl parseLocation(String text) {
    return StoreUrl.parse(
        text.isEmpty() || StoreUrl.hasScheme(text)
            ? text
            : Path.of(text).toAbsolutePath().toString());
  }

  @Override
  public ObjectStore openStore(StoreUrl url) throws IOException {
    return switch (url) {
      case StoreUrl.Directory(Path path) -> new DirectoryObjectStore(path);
      case StoreUrl.S3 s3 -> new S3ObjectStore(s3, this::readAccess);
    };
  }

  /**
   * Gives the nodes of a local cluster the keys among {@code environment}, if it has any, and calls
   * {@code start}. If that throws, the nodes get their former keys back.
   */
  public static <T> T startWithKeys(
      Path localConfigFile, Map<String, String> environment, Supplier<T> start) throws IOException {
    Map<String, String> variables = new TreeMap<>(environment);
    variables.keySet().retainAll(S3Access.VARIABLE_NAMES);
    if (!variables.containsKey(S3Access.ACCESS_KEY_ID)) {
      return start.get();
    }
    S3Access.parse(variables, "the environment");
    Path file = localConfigFile.resolveSibling(FILE_NAME);
    String formerText = Files.exists(file) ? Files.readString(file) : null;
    SecretFiles.write(
        file,
        variables.entrySet().stream()
            .map(variable -> variable + "\n")
            .collect(Collectors.joining()),
        SecretFiles.OWNER_ONLY);
    try {
      return start.get();
    } catch (RuntimeException e) {
      if (formerText == null) {
        Files.delete(file);
      } else {
        SecretFiles.write(file, formerText, SecretFiles.OWNER_ONLY);
      }
      throw e;
    }
  }

  S3Access readAccess() throws IOException {
    if (configFile == null) {
      return S3Access.parse(System.getenv(), "the environment");
    }
    Path file = configFile.toAbsolutePath().resolveSibling(FILE_NAME);
    return Files.exists(file)
        ? S3Access.parse(readVariables(file), file.toString())
        : S3Access.parse(System.getenv(), "the environment or in " + file);
  }

  private static Map<String, String> readVariables(Path file) throws IOException {
    List<String> lines;
    try {
      lines = SecretFiles.read(file).replace("\uFEFF", "").lines().map(String::strip).toList();
    } catch (CommandException e) {
      throw new IOException(e.getMessage(), e);
    }
    Map<String, String> variables = new HashMap<>();
    for (String line : lines) {
      Matcher assignment = ASSIGNMENT.matcher(line);
      if (assignment.matches()) {
        String name = assignment.group(1).toUpperCase(Locale.ROOT);
        if (variables.put(name.startsWith("AWS_") ? name : "AWS_" + name, assignment.group(3))
            != null) {
          throw new IOException(file + " sets a variable twice; it may hold only one profile");
        }
      } else if (!line.matches("|#.*|\\[.*]")) {
        throw new IOException(file + " has a line that is not of the form NAME=VALUE");
      }
    }
    return variables;
  }
}
