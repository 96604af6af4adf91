package io.twofold.cli.security;

import io.twofold.configuration.CommandException;
import io.twofold.configuration.credentials.DatabaseUrls;
import io.twofold.configuration.credentials.SecretFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The options that put a cluster's rows in PostgreSQL and its documents in MongoDB. */
public final class DatabaseOptions {
  private static final String COMMON_HELP =
      " Repeat it to spread the shards over several servers. @FILE reads the URL from a file.";

  @Option(
      names = "--row-store",
      paramLabel = "URL",
      description = "Store the rows in the database postgresql://HOST/DATABASE." + COMMON_HELP)
  private List<String> rowStores = new ArrayList<>();

  @Option(
      names = "--document-store",
      paramLabel = "URL",
      description = "Store the documents in the database mongodb://HOST/DATABASE." + COMMON_HELP)
  private List<String> documentStores = new ArrayList<>();

  public DatabaseUrls getUrls() {
    return new DatabaseUrls(
        resolveUrls("--row-store", rowStores, DatabaseUrls.ROW_STORE_URL, "postgresql"),
        resolveUrls(
            "--document-store", documentStores, DatabaseUrls.DOCUMENT_STORE_URL, "mongodb"));
  }

  /** Returns an existing cluster's URLs, with those of each given option in their place. */
  public DatabaseUrls applyTo(DatabaseUrls existing) {
    DatabaseUrls given = getUrls();
    return new DatabaseUrls(
        replaceUrls("--row-store", existing.rowStores(), given.rowStores()),
        replaceUrls("--document-store", existing.documentStores(), given.documentStores()));
  }

  private static List<String> replaceUrls(
      String option, List<String> existing, List<String> given) {
    if (!given.isEmpty() && given.size() != existing.size()) {
      throw new CommandException(
          "%s names %d databases, but the existing cluster was created with %d"
              .formatted(option, given.size(), existing.size()));
    }
    return given.isEmpty() ? existing : given;
  }

  private static List<String> resolveUrls(
      String option, List<String> values, Pattern pattern, String scheme) {
    List<String> urls = new ArrayList<>();
    for (String value : values) {
      String url = value.startsWith("@") ? readUrl(Path.of(value.substring(1))) : value;
      if (!pattern.matcher(url).matches()) {
        throw new CommandException(
            ("%s must have the form %s://[USER:PASSWORD@]HOST[:PORT]/DATABASE[?OPTIONS], with"
                    + " reserved characters percent-encoded")
                .formatted(option, scheme));
      }
      if (urls.contains(url)) {
        throw new CommandException(option + " names the same database twice");
      }
      urls.add(url);
    }
    return urls;
  }

  private static String readUrl(Path file) {
    try {
      return SecretFiles.read(file.toRealPath());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read a database URL", e);
    }
  }
}
