package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientException;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoCompressor;
import com.mongodb.MongoException;
import com.mongodb.MongoSecurityException;
import com.mongodb.MongoTimeoutException;
import com.mongodb.ReadConcern;
import com.mongodb.ReadPreference;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import com.mongodb.spi.dns.DnsClient;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.twofold.model.TwofoldException;
import java.io.File;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/** A driver's client for one URL. What safety rests on overrides the URL's options. Thread-safe. */
final class MongoConnection implements AutoCloseable {
  static final WriteConcern WRITE_CONCERN = WriteConcern.MAJORITY.withJournal(true);
  static final int UNAUTHORIZED = 13;
  private static final int SNAPSHOT_TOO_OLD = 239;
  private static final DnsClient NO_DNS = (_, _) -> List.of();

  /** MongoDB opens no change stream on these. */
  private static final Set<String> INTERNAL_DATABASES = Set.of("admin", "config", "local");

  private static final long TIMEOUT_MS = 5_000;

  /** As long as a client waits for an attachment. */
  private static final long SCAN_TIMEOUT_MS = TimeUnit.MINUTES.toMillis(15);

  /** How soon the driver learns that a silent primary has been replaced. */
  private static final long HEARTBEAT_INTERVAL_MS = 1_000;

  /** Standard URL options, in lower case, that the Java driver does not implement. */
  private static final String CA_FILE = "tlscafile";

  private static final String CERTIFICATE_KEY_FILE = "tlscertificatekeyfile";

  /** Matches an {@code @} after the end of the hosts. */
  private static final Pattern MISPLACED_CREDENTIALS = Pattern.compile("^[^/]*//[^/?]*[/?].*@");

  /** The driver ignores any other option, so a misspelt {@code tls} would mean plain text. */
  private static final Set<String> DRIVER_OPTIONS =
      Set.of(
          """
          appname authmechanism authmechanismproperties authsource compressors connecttimeoutms
          directconnection heartbeatfrequencyms journal localthresholdms maxconnecting maxidletimems
          maxlifetimems maxpoolsize maxstalenessseconds minpoolsize proxyhost proxypassword proxyport
          proxyusername readconcernlevel readpreference readpreferencetags replicaset retryreads
          retrywrites servermonitoringmode serverselectiontimeoutms sockettimeoutms srvmaxhosts
          srvservicename ssl tls tlsallowinvalidhostnames tlsinsecure uuidrepresentation w
          waitqueuetimeoutms timeoutms wtimeoutms zlibcompressionlevel
          """
              .strip()
              .split("\\s+", -1));

  private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final String name;
  private final String url;
  private final String databaseName;

  /** Lacks the options from a {@code mongodb+srv} URL's TXT record. */
  private final MongoClientSettings settings;

  private volatile @Nullable MongoClient client;
  private long lastReconnectNanos = System.nanoTime() - RECONNECT_INTERVAL_NANOS;
  private boolean isClosed;

  private MongoConnection(String url) {
    ConnectionString parsed = parseUrl(url, new HashMap<>(), NO_DNS);
    this.url = url;
    this.databaseName = requireNonNull(parsed.getDatabase());
    this.name =
        (parsed.isSrvProtocol() ? "mongodb+srv://" : "mongodb://")
            + String.join(",", parsed.getHosts())
            + "/"
            + databaseName;
    this.settings = createSettings(url, NO_DNS);
    if (INTERNAL_DATABASES.contains(databaseName)) {
      throw new IllegalArgumentException(
          "a MongoDB URL names the internal database %1$s; name another one, and add authSource=%1$s if that has the user"
              .formatted(databaseName));
    }
  }

  /**
   * Uses neither the server nor DNS. Throws {@link IllegalArgumentException} if {@code url} is
   * invalid.
   */
  static MongoConnection open(String url) {
    return new MongoConnection(url);
  }

  /** Throws {@link MongoException} if a DNS lookup fails. */
  static MongoClientSettings createSettings(String url) {
    return createSettings(url, null);
  }

  private static MongoClientSettings createSettings(String url, @Nullable DnsClient dnsClient) {
    Map<String, File> tlsFiles = new HashMap<>();
    ConnectionString parsed = parseUrl(url, tlsFiles, dnsClient);
    if (parsed.getTimeout() != null && parsed.getTimeout() <= 0) {
      throw new IllegalArgumentException(
          "a MongoDB URL has timeoutMS=%d, expected a positive value"
              .formatted(parsed.getTimeout()));
    }
    MongoClientSettings.Builder settings =
        MongoClientSettings.builder()
            .applicationName("twofold")
            .timeout(TIMEOUT_MS, TimeUnit.MILLISECONDS)
            .applyToServerSettings(
                server -> server.heartbeatFrequency(HEARTBEAT_INTERVAL_MS, TimeUnit.MILLISECONDS))
            .applyConnectionString(parsed)
            .compressorList(selectCompressors(parsed.getCompressorList()))
            .readPreference(ReadPreference.primary())
            .readConcern(ReadConcern.MAJORITY)
            .writeConcern(WRITE_CONCERN)
            .retryWrites(false);
    if (!tlsFiles.isEmpty()) {
      SSLContext context = createSslContext(tlsFiles);
      settings.applyToSslSettings(ssl -> ssl.enabled(true).context(context));
    } else if (parsed.getSslEnabled() == null) {
      MongoTls.applyDefault(parsed, settings);
    }
    return settings.build();
  }

  /** The driver's other compressors need native libraries, which Twofold does not include. */
  private static List<MongoCompressor> selectCompressors(List<MongoCompressor> requested) {
    List<MongoCompressor> supported =
        requested.stream().filter(compressor -> compressor.getName().equals("zlib")).toList();
    if (supported.isEmpty() && !requested.isEmpty()) {
      throw new IllegalArgumentException(
          "a MongoDB URL has compressors=%s, but only zlib is supported"
              .formatted(requested.getFirst().getName()));
    }
    for (MongoCompressor compressor : supported) {
      int level =
          compressor.getPropertyNonNull(MongoCompressor.LEVEL, Deflater.DEFAULT_COMPRESSION);
      if (level < Deflater.DEFAULT_COMPRESSION || level > Deflater.BEST_COMPRESSION) {
        throw new IllegalArgumentException(
            "a MongoDB URL has zlibCompressionLevel=%d, expected -1 to 9".formatted(level));
      }
    }
    return supported;
  }

  /** Returns the URL without user, password or options. */
  String name() {
    return name;
  }

  /**
   * Like {@link #database}, the result must not be kept: {@link #reconnectIfLoggedOut} closes it.
   */
  MongoClient client() {
    MongoClient current = client;
    return current != null ? current : createClient();
  }

  MongoDatabase database() {
    return client().getDatabase(databaseName);
  }

  private synchronized MongoClient createClient() {
    if (isClosed) {
      throw new MongoClientException("the connection is closed");
    }
    MongoClient created = client != null ? client : MongoClients.create(createSettings(url));
    client = created;
    return created;
  }

  /**
   * Replaces the client if {@code failure} comes from a connection without a user. The server logs
   * out the connections of a dropped user, and the driver authenticates only new ones.
   */
  synchronized void reconnectIfLoggedOut(MongoException failure) {
    MongoClient previous = client;
    if (previous != null
        && failure.getCode() == UNAUTHORIZED
        && String.valueOf(failure.getMessage()).contains("requires authentication")
        && System.nanoTime() - lastReconnectNanos >= RECONNECT_INTERVAL_NANOS) {
      client = null;
      previous.close();
      lastReconnectNanos = System.nanoTime();
    }
  }

  /** Returns the database with a long timeout, for work that grows with a collection's size. */
  MongoDatabase getDatabaseForScans() {
    return database().withTimeout(Math.max(SCAN_TIMEOUT_MS, getTimeoutMs()), TimeUnit.MILLISECONDS);
  }

  long getTimeoutMs() {
    return requireNonNull(settings.getTimeout(TimeUnit.MILLISECONDS));
  }

  BsonDocument runCommand(BsonDocument command) {
    return database().runCommand(command, BsonDocument.class);
  }

  BsonTimestamp readClusterTime() {
    return runCommand(new BsonDocument("ping", new BsonInt32(1))).getTimestamp("operationTime");
  }

  BsonDocument runAdminCommand(BsonDocument command) {
    return client().getDatabase("admin").runCommand(command, BsonDocument.class);
  }

  /** Returns a write command's reply. The driver does not inspect that of a raw command. */
  static BsonDocument requireDurable(BsonDocument reply) {
    if (reply.get("writeConcernError") instanceof BsonDocument error) {
      throw TwofoldException.unavailable(
          "a write did not reach a majority: " + error.getString("errmsg").getValue());
    }
    return reply;
  }

  /** Returns a message that is the same for each recurrence of a failure. */
  String describeFailure(MongoException failure) {
    return switch (failure) {
      case MongoSecurityException _ -> "authentication failed";
      case MongoCommandException error when error.getErrorCode() == SNAPSHOT_TOO_OLD ->
          "the snapshot has expired; raise the server's minSnapshotHistoryWindowInSeconds";
      // The server's message quotes the command, with its documents.
      case MongoCommandException error when error.getErrorCode() == UNAUTHORIZED ->
          "Unauthorized: its user lacks a privilege of the roles readWrite and dbAdmin";
      case MongoCommandException error -> error.getErrorCodeName() + ": " + error.getErrorMessage();
      case MongoTimeoutException _
          when settings.getSslSettings().isEnabled()
              && client != null
              && client().getClusterDescription().getServerDescriptions().stream()
                  .anyMatch(MongoTls::hasHandshakeFailed) ->
          "the TLS handshake failed (%s): %s".formatted(MongoTls.REMEDY, failure.getMessage());
      default -> String.valueOf(failure.getMessage());
    };
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    MongoClient current = client;
    if (current != null) {
      current.close();
    }
  }

  private static ConnectionString parseUrl(
      String url, Map<String, File> tlsFiles, @Nullable DnsClient dnsClient) {
    String[] parts = url.split("\\?", 2);
    StringJoiner rest = new StringJoiner("&", parts[0] + "?", "").setEmptyValue(parts[0]);
    try {
      for (String option : parts.length == 1 ? new String[0] : parts[1].split("[&;]", -1)) {
        String[] pair = option.split("=", 2);
        String key = pair[0].toLowerCase(Locale.ROOT);
        if (pair.length == 2 && (key.equals(CA_FILE) || key.equals(CERTIFICATE_KEY_FILE))) {
          tlsFiles.put(key, new File(URLDecoder.decode(pair[1].replace("+", "%2B"), UTF_8)));
        } else if (DRIVER_OPTIONS.contains(key)) {
          rest.add(option);
        } else if (!option.isEmpty()) {
          throw new IllegalArgumentException("unknown option");
        }
      }
      if (MISPLACED_CREDENTIALS.matcher(rest.toString()).find()) {
        throw new IllegalArgumentException("part of a password would be taken for a host");
      }
      return new ConnectionString(rest.toString(), dnsClient);
    } catch (IllegalArgumentException | UnsupportedOperationException e) {
      // The driver's message can quote any part of the URL, so it is dropped.
      throw new IllegalArgumentException(
          "a MongoDB URL is invalid; check its ports, database name and the spelling of its options, and percent-encode"
              + " any of :/?#[]@% in its user name and password");
    }
  }

  private static SSLContext createSslContext(Map<String, File> tlsFiles) {
    SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    if (tlsFiles.containsKey(CA_FILE)) {
      builder.trustManager(tlsFiles.get(CA_FILE));
    }
    if (tlsFiles.containsKey(CERTIFICATE_KEY_FILE)) {
      builder.keyManager(tlsFiles.get(CERTIFICATE_KEY_FILE), tlsFiles.get(CERTIFICATE_KEY_FILE));
    }
    try {
      return ((JdkSslContext) builder.build()).context();
    } catch (SSLException e) {
      throw new IllegalArgumentException("cannot use " + tlsFiles.values() + " for TLS: " + e, e);
    }
  }
}
