package io.twofold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Handle;
import io.twofold.model.TwofoldException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class HandleTest {
  private static final Pattern GRAMMAR =
      Pattern.compile("\\d{1,4}\\.\\d{1,18}\\.\\d{1,18}\\.([0-9a-f]{2}){0,128}");
  private static final String REPLACEMENTS = "09afgF.-+٣";
  private static final List<Handle> HANDLES =
      List.of(
          new Handle(0, 1, 2, null),
          new Handle(12, 3, 456, "é"),
          new Handle(4095, 999_999_999_999_999_999L, 100_000_000_000_000_000L, "x".repeat(128)));

  @Test
  void parsesWhatItFormats() {
    HANDLES.forEach(handle -> assertThat(Handle.parse(handle.format())).isEqualTo(handle));
  }

  @Test
  void acceptsExactlyItsGrammar() {
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 3_000; iteration++) {
      StringBuilder builder = new StringBuilder(HANDLES.get(iteration % HANDLES.size()).format());
      int start = random.nextInt(Math.min(builder.length() + 1, 48));
      String replacement =
          String.valueOf(REPLACEMENTS.charAt(random.nextInt(REPLACEMENTS.length())));
      String text =
          builder
              .replace(start, start + random.nextInt(3), replacement.repeat(random.nextInt(3)))
              .toString();
      if (GRAMMAR.matcher(text).matches()) {
        assertThat(Handle.parse(text).coordinatorShard())
            .isEqualTo(Integer.parseInt(text.substring(0, text.indexOf('.'))));
      } else {
        assertThatThrownBy(() -> Handle.parse(text), text).isInstanceOf(TwofoldException.class);
      }
    }
  }
}
