package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.twofold.document.store.DocumentKeys;
import io.twofold.document.store.index.DocumentIndex;
import io.twofold.model.TableIndexes;
import io.twofold.runtime.ByteKey;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void indexPathWithNumericNamesCopiesNoAncestor() {
    int depth = 50;
    byte[] document =
        ("{\"0\":".repeat(depth) + "{\"text\":" + LITERAL + ",\"n\":1}" + "}".repeat(depth))
            .getBytes(UTF_8);
    DocumentIndex index =
        new DocumentIndex(
            1,
            new TableIndexes.Index(
                1,
                "i",
                List.of("/0".repeat(depth) + "/n"),
                false,
                null,
                TableIndexes.Phase.BUILDING,
                List.of()));
    ByteKey key = DocumentKeys.encode(1, "k");

    assertThat(measureAllocatedBytes(() -> index.findEntry(key, new JsonTree(document)) != null))
        .isLessThan(TEXT_BYTES);
  }

  @Test
  void outlineDoesNotCopyALongName() {
    byte[] document = ("{" + LITERAL + ":[],\"n\":[]}").getBytes(UTF_8);

    assertThat(measureAllocatedBytes(() -> Outline.ofText(document).arrays().size() == 1))
        .isLessThan(TEXT_BYTES / 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedEditsOfDeepPathsDoNotParseASmallDocumentEachTime(boolean usesDraft) {
    int depth = 50;
    int editCount = 5_000;
    List<Edit> edits =
        IntStream.range(0, editCount)
            .<Edit>mapToObj(
                index -> new Edit.Append("/a".repeat(depth) + "/x" + index % 2, new byte[] {'1'}))
            .toList();

    long allocatedBytes =
        measureAllocatedBytes(
            () -> {
              edits.forEach(
                  usesDraft ? new Draft(Outline.ABSENT)::tryApply : new JsonTree(null)::apply);
              return true;
            });

    // Splitting a path takes about 60 bytes for each level, and parsing its containers over 400.
    assertThat(allocatedBytes).isLessThan(200L * depth * editCount);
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
