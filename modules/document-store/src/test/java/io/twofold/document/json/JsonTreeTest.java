package io.twofold.document.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Containers that are large enough for several runs and for an index of names. */
final class JsonTreeTest {
  private static final int CHILD_COUNT = 10_000;

  private final Random random = new Random(1);

  @Test
  void editsOfALongArrayMatchAList() {
    List<Integer> expected = new ArrayList<>(IntStream.range(0, CHILD_COUNT).boxed().toList());
    JsonTree tree = new JsonTree(toText(expected));

    for (int value = 0; value < 2_000; value++) {
      int index = random.nextInt(expected.size());
      assertThat(tree.read("/" + index)).isEqualTo(toText(expected.get(index)));
      assertThat(tree.read("/" + expected.size())).isNull();
      switch (random.nextInt(3)) {
        case 0 -> {
          tree.apply(new Edit.Assign("/" + index, toText(value)));
          expected.set(index, value);
        }
        case 1 -> {
          tree.apply(new Edit.Append("", toText(value)));
          expected.add(value);
        }
        default -> {
          tree.apply(new Edit.Unset("/" + index));
          expected.remove(/* index */ index);
        }
      }
    }

    assertThat(tree.read("")).isEqualTo(toText(expected));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, CHILD_COUNT})
  void editsOfAnObjectMatchAMap(int memberCount) {
    Map<String, Integer> expected = new LinkedHashMap<>();
    IntStream.range(0, memberCount).forEach(name -> expected.put("\"" + name + "\"", name));
    JsonTree tree = new JsonTree(toText(List.of(expected)));

    for (int value = 0; value < 300; value++) {
      int name = random.nextInt(2 * memberCount);
      if (random.nextBoolean()) {
        tree.apply(new Edit.Assign("/0/" + name, toText(value)));
        expected.put("\"" + name + "\"", value);
      } else {
        tree.apply(new Edit.Unset("/0/" + name));
        expected.remove("\"" + name + "\"");
      }
      assertThat(tree.read("/0")).isEqualTo(toText(expected));
      assertThat(tree.getSize()).isEqualTo(tree.measure("/0") + 2);
    }
  }

  private static byte[] toText(Object value) {
    return value.toString().replace(" ", "").replace('=', ':').getBytes(UTF_8);
  }

  /** An edit that passed the runs of all earlier ones would make this take about a minute. */
  @Test
  @Timeout(value = 25, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void scatteredEditsOfALargeArrayTakeNoQuadraticTime() {
    int elementCount = 8_000_000;
    byte[] expected = ("[" + "0,".repeat(elementCount - 1) + "0]").getBytes(UTF_8);
    JsonTree tree = new JsonTree(expected.clone());
    for (int count = 0; count < 120_000; count++) {
      int index = random.nextInt(elementCount);
      expected[1 + 2 * index] = (byte) ('0' + count % 10);
      tree.apply(new Edit.Assign("/" + index, new byte[] {expected[1 + 2 * index]}));
    }

    assertThat(Arrays.equals(tree.read(""), expected)).isTrue();
  }

  @Test
  void arrayWhoseBlocksHaveAllBeenEmptiedTakesAnAppend() {
    String padding = '"' + "x".repeat(4 << 20) + '"';
    JsonTree tree =
        new JsonTree(("[[" + "0,".repeat(CHILD_COUNT - 1) + "0]," + padding + "]").getBytes(UTF_8));
    for (int count = CHILD_COUNT; count > 0; count--) {
      tree.apply(new Edit.Unset("/0/" + random.nextInt(count)));
    }
    tree.apply(new Edit.Append("/0", new byte[] {'7'}));
    assertThat(tree.read("/0")).asString(UTF_8).isEqualTo("[7]");
    assertThat(tree.getSize()).isEqualTo(tree.read("").length);
  }
}
