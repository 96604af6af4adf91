package io.twofold.mongodb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.connection.SslSettings;
import com.mongodb.spi.dns.InetAddressResolver;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The settings that a URL yields. Opens no connection. */
final class MongoTlsTest {
  @ParameterizedTest
  @CsvSource({
    "db.example/d, true",
    "'localhost,192.0.2.1:1/d', true",
    "localhost/d?proxyHost=proxy.example, true",
    "localhost/d?tls=true, true",
    "db.example/d?tls=false, false",
    "db.example/d?ssl=false, false",
    "'localhost,127.0.0.2:1,[::1]:2/d', false"
  })
  void hostOnAnotherMachineIsVerifiedByDefault(String location, boolean expectsTls) {
    SslSettings settings = MongoConnection.createSettings("mongodb://" + location).getSslSettings();

    assertThat(settings.isEnabled()).isEqualTo(expectsTls);
    assertThat(settings.isInvalidHostNameAllowed()).isFalse();
  }

  @Test
  void discoveredMemberOnAnotherMachineGetsNoPlainText() throws UnknownHostException {
    InetAddressResolver resolver =
        MongoConnection.createSettings("mongodb://localhost/d").getInetAddressResolver();

    assertThat(resolver.lookupByName("127.0.0.1")).hasSize(1);
    assertThatThrownBy(() -> resolver.lookupByName("203.0.113.77"))
        .hasMessageContaining("tls=false");
  }
}
