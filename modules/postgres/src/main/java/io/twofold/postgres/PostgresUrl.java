package io.twofold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.runtime.process.Hosts;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.postgresql.jdbc.SslMode;
import org.postgresql.ssl.DefaultJavaSSLFactory;

/** A {@code postgresql://} URL, split so that its secrets reach the driver only as properties. */
final class PostgresUrl {
  private static final Pattern URL =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:/]*)(?::(?<password>[^/]*))?@)?"
              + "(?<database>[^/?@,]+(?:,[^/?@,]+)*/[^/?@]+)(?:\\?(?<options>.*))?");

  /** The libpq options that pgJDBC knows by another name. */
  private static final Map<String, String> OPTION_NAMES =
      Map.of(
          "application_name",
          "ApplicationName",
          "channel_binding",
          "channelBinding",
          "connect_timeout",
          "connectTimeout",
          "gssencmode",
          "gssEncMode");

  /** The states of a server that has no TLS, and of a failed handshake or verification. */
  private static final Set<String> TLS_FAILURE_STATES = Set.of("08004", "08006");

  private static final String TLS_REMEDY =
      "a server on another machine needs verified TLS: add sslrootcert=FILE to the URL, or sslmode=disable for plain text";

  private final String name;
  private final Properties properties = new Properties();
  private final List<String> hosts;
  private final String databaseName;
  private final @Nullable String currentSchema;
  private final KnownTimelines timelines = new KnownTimelines();
  private volatile int primaryIndex;

  /** Takes ownership of a connection, and throws if its server is unusable. */
  interface ConnectionSetup<T> {
    T setUp(Connection connection) throws SQLException;
  }

  /** Throws {@link IllegalArgumentException}, with a message that quotes no part of {@code url}. */
  PostgresUrl(String url) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "expected a URL of the form postgresql://[USER:PASSWORD@]HOST[:PORT]/DATABASE[?OPTIONS]");
    }
    name = "postgresql://" + parts.group("database");
    String[] hostsAndDatabase = parts.group("database").replace("+", "%2B").split("/", 2);
    hosts = List.of(hostsAndDatabase[0].split(",", -1));
    databaseName = hostsAndDatabase[1];
    PGProperty.APPLICATION_NAME.set(properties, "twofold");
    PGProperty.CONNECT_TIMEOUT.set(properties, 5);
    PGProperty.SOCKET_TIMEOUT.set(properties, 30);
    PGProperty.TCP_KEEP_ALIVE.set(properties, true);
    PGProperty.SOCKET_FACTORY.set(properties, LingerSocketFactory.class.getName());
    // The detail of an error can quote a row, and errors reach logs and the status.
    PGProperty.LOG_SERVER_ERROR_DETAIL.set(properties, false);
    for (String credential : List.of("user", "password")) {
      if (parts.group(credential) != null) {
        properties.setProperty(credential, decodePercents(parts.group(credential)));
      }
    }
    Pattern.compile("&")
        .splitAsStream(Objects.requireNonNullElse(parts.group("options"), ""))
        .filter(option -> !option.isEmpty())
        .forEach(this::addOption);
    if ("system".equals(PGProperty.SSL_ROOT_CERT.getOrDefault(properties))) {
      // Any certificate of a public authority would pass a weaker mode.
      properties.remove(PGProperty.SSL_ROOT_CERT.getName());
      PGProperty.SSL_MODE.set(properties, "verify-full");
      PGProperty.SSL_FACTORY.set(properties, DefaultJavaSSLFactory.class.getName());
    }
    PGProperty.TARGET_SERVER_TYPE.set(properties, "primary");
    // The driver would send it as the session's search_path, which hides that of the role.
    currentSchema = (String) properties.remove(PGProperty.CURRENT_SCHEMA.getName());
  }

  /** Returns the URL without credentials and options. */
  String getName() {
    return name;
  }

  @Nullable String getCurrentSchema() {
    return currentSchema;
  }

  KnownTimelines getTimelines() {
    return timelines;
  }

  Connection openConnection() throws SQLException {
    return openConnection(connection -> connection);
  }

  /**
   * Tries each host, starting with the last one that was the primary. The driver would share one
   * {@code connectTimeout} among them, which a host that does not answer uses up.
   */
  <T> T openConnection(ConnectionSetup<T> setup) throws SQLException {
    int firstIndex = primaryIndex;
    String state = null;
    Set<String> messages = new LinkedHashSet<>();
    for (int offset = 0; ; offset++) {
      int index = (firstIndex + offset) % hosts.size();
      try {
        T connection = setup.setUp(connectToHost(hosts.get(index)));
        primaryIndex = index;
        return connection;
      } catch (SQLException e) {
        state = state == null || SqlFailures.isConnectionLimit(e) ? e.getSQLState() : state;
        messages.add(String.valueOf(e.getMessage()));
        if (offset == hosts.size() - 1) {
          throw messages.size() == 1 ? e : new SQLException(String.join("; ", messages), state, e);
        }
      }
    }
  }

  /** Returns the hosts other than the last one that was the primary. */
  List<String> listOtherHosts() {
    String primary = hosts.get(primaryIndex);
    return hosts.stream().filter(host -> !host.equals(primary)).toList();
  }

  /**
   * Connects to a standby on {@code host}. {@code timeoutSeconds} limits each step and statement.
   */
  Connection openStandbyConnection(String host, int timeoutSeconds) throws SQLException {
    Properties login = createLoginProperties(host);
    PGProperty.TARGET_SERVER_TYPE.set(login, "secondary");
    PGProperty.CONNECT_TIMEOUT.set(login, timeoutSeconds);
    PGProperty.SOCKET_TIMEOUT.set(login, timeoutSeconds);
    return DriverManager.getConnection(formatJdbcUrl(host), login);
  }

  /** Limits each step of the login by {@code connectTimeout}. {@code host} may have a port. */
  Properties createLoginProperties(String host) throws SQLException {
    Properties login = (Properties) properties.clone();
    PGProperty.SOCKET_TIMEOUT.set(login, PGProperty.CONNECT_TIMEOUT.getInt(properties));
    if (isTlsImplied(host)) {
      PGProperty.SSL_MODE.set(login, "verify-full");
    }
    // With verify-ca, any certificate of a public authority would pass.
    if (SslMode.of(login) == SslMode.VERIFY_FULL && !hasOwnCertificates()) {
      PGProperty.SSL_FACTORY.set(login, DefaultJavaSSLFactory.class.getName());
    }
    return login;
  }

  private boolean isTlsImplied(String host) {
    return !PGProperty.SSL_MODE.isPresent(properties)
        && !PGProperty.SSL.isPresent(properties)
        && !Hosts.isLoopback(host.replaceFirst(":[0-9]+$", "").toLowerCase(Locale.ROOT));
  }

  /** Without these the driver would trust nobody, and the JDK's authorities are used. */
  private boolean hasOwnCertificates() {
    return Stream.of(
                PGProperty.SSL_ROOT_CERT,
                PGProperty.SSL_CERT,
                PGProperty.SSL_KEY,
                PGProperty.SSL_FACTORY)
            .anyMatch(option -> option.isPresent(properties))
        || Files.exists(Path.of(System.getProperty("user.home"), ".postgresql", "root.crt"));
  }

  private Connection connectToHost(String host) throws SQLException {
    int socketTimeoutMs = 1_000 * PGProperty.SOCKET_TIMEOUT.getInt(properties);
    Connection connection;
    try {
      connection = DriverManager.getConnection(formatJdbcUrl(host), createLoginProperties(host));
    } catch (SQLException e) {
      throw isTlsImplied(host) && TLS_FAILURE_STATES.contains(String.valueOf(e.getSQLState()))
          ? new SQLException("%s (%s)".formatted(e.getMessage(), TLS_REMEDY), e.getSQLState(), e)
          : e;
    }
    connection.setNetworkTimeout(Runnable::run, Math.max(0, socketTimeoutMs));
    return connection;
  }

  private String formatJdbcUrl(String host) {
    return "jdbc:postgresql://" + host + "/" + databaseName;
  }

  private void addOption(String option) {
    String[] nameAndValue = option.split("=", 2);
    if (nameAndValue.length < 2) {
      throw new IllegalArgumentException(
          "an option of a PostgreSQL URL does not have the form NAME=VALUE");
    }
    String key = OPTION_NAMES.getOrDefault(nameAndValue[0], nameAndValue[0]);
    // The driver would ignore a misspelt sslmode, and connect without verifying the server.
    if (PGProperty.forName(key) == null) {
      throw new IllegalArgumentException(
          "a PostgreSQL URL has an option that pgJDBC does not know; check its spelling");
    }
    properties.setProperty(key, decodePercents(nameAndValue[1]));
  }

  private static String decodePercents(String text) {
    try {
      return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException _) {
      throw new IllegalArgumentException("a PostgreSQL URL has a % that is not written as %25");
    }
  }
}
