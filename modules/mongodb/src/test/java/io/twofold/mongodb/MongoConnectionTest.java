package io.twofold.mongodb;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MongoConnectionTest {
  @ParameterizedTest
  @ValueSource(strings = {"admin", "config", "local"})
  void internalDatabaseIsRefused(String name) {
    assertThatThrownBy(() -> MongoConnection.open("mongodb://127.0.0.1/" + name))
        .hasMessageContaining("internal database " + name);
  }
}
