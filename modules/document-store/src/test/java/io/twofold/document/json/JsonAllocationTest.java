package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Work on a large document allocates no multiple of its size that the request did not bring. */
final class JsonAllocationTest {
  private static final int TEXT_BYTES = 1 << 20;
  private static final String LITERAL = '"' + "x".repeat(TEXT_BYTES) + "\\n€\"";

  @Test
  void comparisonWithASmallValueCopiesNothing() {
    byte[] document = ("{\"text\":" + LITERAL + ",\"n\":1}").getBytes(UTF_8);

    assertThat(measureAllocatedBytes(() -> !ParsedJson.areEqual("{}".getBytes(UTF_8), document)))
        .isLessThan(TEXT_BYTES / 2);
  }

  @Test
  void comparisonWithAnotherSpellingAllocatesOnlyCanonicalForms() {
    byte[] left = ("{\"text\":" + LITERAL + ",\"n\":1}").getBytes(UTF_8);
    byte[] right = ("{\"n\":1.0,\"text\":" + LITERAL + "}").getBytes(UTF_8);

    assertThat(measureAllocatedBytes(() -> ParsedJson.areEqual(left, right)))
        .isLessThan(4 * TEXT_BYTES);
  }

  @Test
  void outlineDoesNotCopyALongName() {
    byte[] document = ("{" + LITERAL + ":[],\"n\":[]}").getBytes(UTF_8);

    assertThat(measureAllocatedBytes(() -> Outline.ofText(document).arrays().size() == 1))
        .isLessThan(TEXT_BYTES / 2);
  }

  /** Measures the second run of {@code condition}, since the first loads classes. */
  private static long measureAllocatedBytes(BooleanSupplier condition) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    assertThat(condition.getAsBoolean()).isTrue();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(condition.getAsBoolean()).isTrue();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
