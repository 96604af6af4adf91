package io.twofold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGProperty;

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

  private final String name;
  private final Properties properties = new Properties();
  private final List<String> hostUrls;
  private volatile int primaryIndex;

  /** Throws {@link IllegalArgumentException}, with a message that quotes no part of {@code url}. */
  PostgresUrl(String url) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "expected a URL of the form postgresql://[USER:PASSWORD@]HOST[:PORT]/DATABASE[?OPTIONS]");
    }
    name = "postgresql://" + parts.group("database");
    String[] hostsAndDatabase = parts.group("database").replace("+", "%2B").split("/", 2);
    hostUrls =
        Arrays.stream(hostsAndDatabase[0].split(",", -1))
            .map(host -> "jdbc:postgresql://" + host + "/" + hostsAndDatabase[1])
            .toList();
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
    PGProperty.TARGET_SERVER_TYPE.set(properties, "primary");
  }

  /** Returns the URL without credentials and options. */
  String getName() {
    return name;
  }

  /**
   * Tries each host, starting with the last one that was the primary. The driver would share one
   * {@code connectTimeout} among them, which a host that does not answer uses up.
   */
  Connection openConnection() throws SQLException {
    int firstIndex = primaryIndex;
    for (int offset = 0; ; offset++) {
      int index = (firstIndex + offset) % hostUrls.size();
      try {
        Connection connection = connectToHost(hostUrls.get(index));
        primaryIndex = index;
        return connection;
      } catch (SQLException e) {
        if (offset == hostUrls.size() - 1) {
          throw e;
        }
      }
    }
  }

  /** Limits each step of the login by {@code connectTimeout}. */
  private Connection connectToHost(String hostUrl) throws SQLException {
    int socketTimeoutMs = 1_000 * PGProperty.SOCKET_TIMEOUT.getInt(properties);
    Properties loginProperties = (Properties) properties.clone();
    PGProperty.SOCKET_TIMEOUT.set(loginProperties, PGProperty.CONNECT_TIMEOUT.getInt(properties));
    Connection connection = DriverManager.getConnection(hostUrl, loginProperties);
    connection.setNetworkTimeout(Runnable::run, Math.max(0, socketTimeoutMs));
    return connection;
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
