package io.twofold.configuration.credentials;

import static io.twofold.topology.TopologySettings.DOCUMENT_STORE_SERVERS;
import static io.twofold.topology.TopologySettings.ROW_STORE_SERVERS;

import io.twofold.configuration.CommandException;
import io.twofold.runtime.Setting;
import io.twofold.runtime.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The URLs of a cluster's PostgreSQL and MongoDB databases. An empty list selects the built-in
 * store. A URL can carry a secret in many of its parts, so all of it is treated as one: it is
 * stored only in a private file beside the configuration file, and no message quotes it.
 */
public record DatabaseUrls(List<String> rowStores, List<String> documentStores) {
  public static final DatabaseUrls NONE = new DatabaseUrls(List.of(), List.of());
  public static final String FILE_NAME = "database-urls";

  public static final Pattern ROW_STORE_URL = compileUrlPattern("postgres(ql)?");
  public static final Pattern DOCUMENT_STORE_URL = compileUrlPattern("mongodb(\\+srv)?");

  private static final String HEADER =
      """
      # One URL on each line. A node reads this file when it starts. Hosts, options and passwords may
      # change, but the order of each store's databases decides where a shard's data is.
      """;

  /** Reads the URLs beside a configuration file, if its {@code settings} call for any. */
  public static DatabaseUrls readBeside(Path configFile, Settings settings) throws IOException {
    if (settings.get(ROW_STORE_SERVERS) + settings.get(DOCUMENT_STORE_SERVERS) == 0) {
      return NONE;
    }
    Path file = configFile.resolveSibling(FILE_NAME);
    List<String> rowStores = new ArrayList<>();
    List<String> documentStores = new ArrayList<>();
    List<String> lines = SecretFiles.read(file).replace("\uFEFF", "").lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      if (ROW_STORE_URL.matcher(line).matches()) {
        rowStores.add(line);
      } else if (DOCUMENT_STORE_URL.matcher(line).matches()) {
        documentStores.add(line);
      } else if (!line.isEmpty() && !line.startsWith("#")) {
        throw new CommandException(
            "line %d of %s is not a postgresql:// or mongodb:// URL with a database name and with reserved characters percent-encoded"
                .formatted(index + 1, file));
      }
    }
    requireCount(file, rowStores, ROW_STORE_SERVERS, settings);
    requireCount(file, documentStores, DOCUMENT_STORE_SERVERS, settings);
    return new DatabaseUrls(rowStores, documentStores);
  }

  /** Stores the URLs beside a configuration file, unless there are none. */
  public void writeBeside(Path configFile) {
    if (isEmpty()) {
      return;
    }
    String text =
        Stream.concat(rowStores.stream(), documentStores.stream())
            .collect(Collectors.joining("\n", HEADER, "\n"));
    try {
      SecretFiles.write(
          configFile.toAbsolutePath().resolveSibling(FILE_NAME), text, SecretFiles.OWNER_ONLY);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + FILE_NAME, e);
    }
  }

  public boolean isEmpty() {
    return rowStores.isEmpty() && documentStores.isEmpty();
  }

  /** Returns the settings of a new cluster that uses these databases. */
  public Settings addServerCounts(Settings settings) {
    Map<String, String> overrides = new TreeMap<>(settings.overrides());
    Map.of(ROW_STORE_SERVERS, rowStores, DOCUMENT_STORE_SERVERS, documentStores)
        .forEach(
            (setting, urls) ->
                overrides.compute(
                    setting.key(), (_, _) -> urls.isEmpty() ? null : String.valueOf(urls.size())));
    return new Settings(overrides);
  }

  @Override
  public String toString() {
    return rowStores.size() + " PostgreSQL and " + documentStores.size() + " MongoDB URLs";
  }

  private static void requireCount(
      Path file, List<String> urls, Setting<Integer> serverCount, Settings settings) {
    if (urls.size() != settings.get(serverCount)) {
      throw new CommandException(
          "%s is %d, but %s has %d URLs of that store"
              .formatted(serverCount.key(), settings.get(serverCount), file, urls.size()));
    }
  }

  /**
   * Refuses a URL in which {@code @HOST/} follows the first slash. A password with a slash would
   * otherwise be read as the host, the database and the options, which messages name.
   */
  private static Pattern compileUrlPattern(String scheme) {
    return Pattern.compile(scheme + "://[^/\\s]+/(?!.*@[^/?&=@]*/)[^/?@\\s]+(\\?\\S*)?");
  }
}
