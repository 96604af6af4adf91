package io.twofold.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.ErrorCode;
import io.twofold.model.Status;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The consumer of {@code examples/java}, which is no module of this build. */
class ExampleConsumerTest {
  private static final String SOURCES = "../../examples/java/src/main/java/example/";

  @TempDir static Path classDirectory;

  @BeforeAll
  static void compileExample() {
    String[] arguments = {
      "-proc:none",
      "-d",
      classDirectory.toString(),
      SOURCES + "CheckIn.java",
      SOURCES + "CheckInConsumer.java"
    };
    assertThat(ToolProvider.findFirst("javac").orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "HISTORY_CHANGED, REDELIVER_AND_STOP",
    "UNAUTHENTICATED, REDELIVER_AND_STOP",
    "TYPE_MISMATCH, DEAD_LETTER"
  })
  void refusalOfTheClientDiscardsNoEvent(ErrorCode code, String expected) throws Exception {
    try (FakeNode node = new FakeNode();
        TwofoldClient client = node.createClientBuilder().connect();
        URLClassLoader loader = new URLClassLoader(new URL[] {classDirectory.toUri().toURL()})) {
      node.script = request -> FakeNode.fail(Status.INVALID, code);
      Object checkIn = createRecord(loader.loadClass("example.CheckIn"), client);
      Object consumer = createRecord(loader.loadClass("example.CheckInConsumer"), client);
      Method consume = consumer.getClass().getDeclaredMethod("consume", checkIn.getClass());
      consume.setAccessible(true);

      assertThat(((CompletableFuture<?>) consume.invoke(consumer, checkIn)).join())
          .hasToString(expected);
    }
  }

  private static Object createRecord(Class<?> type, TwofoldClient client) throws Exception {
    Constructor<?> constructor = type.getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    return constructor.newInstance(
        Stream.of(constructor.getParameterTypes())
            .map(parameter -> parameter.isPrimitive() ? 1 : client)
            .toArray());
  }
}
