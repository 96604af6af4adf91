package io.twofold.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class QueuedOutputTest {
  @Test
  void writesBeyondTheCapacityOfABlockedTargetAreDroppedAndReported() throws IOException {
    ByteArrayOutputStream target = new ByteArrayOutputStream();
    QueuedOutput output = new QueuedOutput(target, 14);
    output.startWriter();

    // The target's methods wait for its monitor.
    synchronized (target) {
      for (int index = 0; index < 5; index++) {
        output.write(("line " + index + "\n").getBytes(US_ASCII));
      }
      output.awaitWritten(Duration.ofMillis(1));
    }
    output.awaitWritten(Duration.ofDays(1));

    assertThat(output.getDroppedCount()).isEqualTo(3);
    assertThat(target.toString(US_ASCII).lines())
        .containsExactly(
            "line 0", "line 1", "3 log messages were dropped, because standard error was blocked");
  }
}
