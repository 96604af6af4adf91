package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.SetSystemProperty;
import org.postgresql.jdbc.SslMode;
import org.postgresql.ssl.DefaultJavaSSLFactory;

/** The options that a URL yields. Opens no connection. */
class PostgresUrlTest {
  @ParameterizedTest
  @CsvSource({
    "db.example, '', verify-full",
    "192.0.2.1:5432, ?sslrootcert=ca.pem, verify-full",
    "[2001:db8::1], '', verify-full",
    "localhost.example, '', verify-full",
    "db.example, ?sslmode=disable, disable",
    "db.example, ?sslmode=prefer, prefer",
    "db.example, ?ssl=true, verify-full",
    "localhost, '', prefer",
    "127.0.0.2:5432, '', prefer",
    "[::1], '', prefer",
    "[::1]:5432, '', prefer"
  })
  void hostOnAnotherMachineIsVerifiedByDefault(String host, String options, String expectedMode)
      throws SQLException {
    PostgresUrl url = new PostgresUrl("postgresql://localhost," + host + "/d" + options);

    assertThat(SslMode.of(url.createLoginProperties(host)).value).isEqualTo(expectedMode);
  }

  @ParameterizedTest
  @CsvSource({
    "'', true",
    "?sslmode=verify-full, true",
    "?ssl=true, true",
    "?sslmode=verify-full&sslrootcert=system, true",
    "?sslrootcert=system&sslmode=require, true",
    "?sslmode=verify-ca, false",
    "?sslmode=require, false",
    "?sslmode=verify-full&sslrootcert=ca.pem, false"
  })
  @SetSystemProperty(key = "user.home", value = "/nonexistent")
  void onlyFullVerificationDefaultsToTheJdkTrustStore(String options, boolean usesJdkTrustStore)
      throws SQLException {
    PostgresUrl url = new PostgresUrl("postgresql://localhost,db.example/d" + options);

    assertThat(url.createLoginProperties("db.example").getProperty("sslfactory"))
        .isEqualTo(usesJdkTrustStore ? DefaultJavaSSLFactory.class.getName() : null);
  }
}
