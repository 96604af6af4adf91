package io.twofold.configuration.credentials;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.twofold.configuration.CommandException;
import io.twofold.runtime.system.NodeCertificate;
import io.twofold.server.access.Authenticator;
import io.twofold.server.access.Caller;
import io.twofold.server.access.IdPrefixes;
import io.twofold.server.access.TokenAuthenticator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node's certificate and tokens, which follow their files. */
public final class NodeCredentials implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCredentials.class);
  private static final long POLL_INTERVAL_MS = 500;
  private static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(30);

  private final NodeCertificate certificate;
  private final TokenAuthenticator authenticator;
  private final List<WatchedFile> files;
  private final ScheduledExecutorService poller =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("credentials").daemon().factory());

  /** Returns the text of all files on which a {@link Loader} depends. */
  private interface TextReader {
    String readText() throws IOException;
  }

  private interface Loader {
    void load() throws IOException;
  }

  NodeCredentials(CredentialDirectory directory, String nodeName) throws IOException {
    certificate = directory.loadNodeCertificate(nodeName);
    certificate.requireValid();
    authenticator = new TokenAuthenticator(readCallersByTokenHash(directory));
    Path nodeFile = directory.getNodeFile(nodeName);
    files =
        List.of(
            new WatchedFile(
                nodeFile,
                () -> SecretFiles.read(nodeFile) + Files.readString(directory.getCaFile()),
                certificate::reload),
            new WatchedFile(
                directory.getTokenHashFile(),
                () -> SecretFiles.read(directory.getTokenHashFile()),
                () -> authenticator.replaceTokens(readCallersByTokenHash(directory))));
  }

  private static Map<String, Caller> readCallersByTokenHash(CredentialDirectory directory)
      throws IOException {
    List<TokenRecord> tokens = directory.readTokens();
    Map<String, Caller> callers = new HashMap<>();
    tokens.forEach(token -> callers.put(token.hash(), token.toCaller(tokens)));
    return callers;
  }

  NodeCertificate getCertificate() {
    return certificate;
  }

  Authenticator getAuthenticator() {
    return authenticator;
  }

  /**
   * Reloads changed files until closed, and keeps passing the present warnings to {@code listener}.
   */
  public void watchFiles(MeterRegistry meters, Consumer<List<String>> listener) {
    Gauge.builder(
            "twofold.certificate.expiry.timestamp.seconds",
            () -> certificate.getExpiryTime().getEpochSecond())
        .register(meters);
    var _ =
        poller.scheduleWithFixedDelay(
            () -> listener.accept(pollFiles(Instant.now())),
            0,
            POLL_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  /** Reloads what has changed, and returns the warnings. Not thread-safe. */
  public List<String> pollFiles(Instant now) {
    List<String> warnings = new ArrayList<>();
    for (WatchedFile file : files) {
      try {
        file.loadIfChanged();
      } catch (IOException | CommandException e) {
        warnings.add(
            "the earlier contents of %s stay in use: %s"
                .formatted(file.path.getFileName(), e.getMessage()));
      }
    }
    if (now.plus(EXPIRY_WARNING_PERIOD).isAfter(certificate.getExpiryTime())) {
      warnings.add(
          "its certificate is valid only until %s; renew it with `twofold issue certificate`"
              .formatted(certificate.getExpiryTime()));
    }
    if (!certificate.isFromNewestAuthority()) {
      warnings.add(
          "its certificate is from the old authority; it needs its file of `twofold issue authority switch` before the step retire");
    }
    List<String> namesWithoutIdPrefix = authenticator.listTokensWithoutIdPrefix();
    if (!namesWithoutIdPrefix.isEmpty()) {
      warnings.add(IdPrefixes.describeMissingPrefixes(namesWithoutIdPrefix));
    }
    return warnings;
  }

  @Override
  public void close() {
    poller.close();
  }

  private static final class WatchedFile {
    private final Path path;
    private final TextReader reader;
    private final Loader loader;
    private @Nullable String polledText;
    private @Nullable String loadedText;

    WatchedFile(Path path, TextReader reader, Loader loader) {
      this.reader = reader;
      this.path = path;
      this.loader = loader;
    }

    /** Waits for two equal polls, because a file that is being copied is incomplete. */
    void loadIfChanged() throws IOException {
      String text = reader.readText();
      if (text.equals(polledText) && !text.equals(loadedText)) {
        loader.load();
        loadedText = text;
        LOG.info("loaded {}", path);
      }
      polledText = text;
    }
  }
}
