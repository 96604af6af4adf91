package io.twofold.runtime;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class NoSpaceRetryTest {
  @Test
  void stepIsRepeatedOnlyWhileItLacksSpace() {
    Iterator<IOException> failures =
        List.of(new IOException("No space left on device"), new IOException("Permission denied"))
            .iterator();

    assertThatThrownBy(
            () ->
                NoSpaceRetry.runStep(
                    () -> {
                      throw failures.next();
                    }))
        .hasMessage("Permission denied");
  }
}
