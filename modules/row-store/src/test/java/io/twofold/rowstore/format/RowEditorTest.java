package io.twofold.rowstore.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.model.Value;
import io.twofold.replication.ValueCodec;
import java.time.Instant;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowEditorTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void editedBytesEqualTheEncodingOfTheEditedValues() {
    RowEditor editor = new RowEditor();
    for (int iteration = 0; iteration < 500; iteration++) {
      Value[] values = new Value[random.nextInt(40)];
      Arrays.setAll(values, _ -> createValue());

      EncodedValues columns = editor.open(RowCodec.encode(values));

      assertThat(columns.count()).isEqualTo(values.length);
      assertThat(columns.isInteger(values.length)).isFalse();
      for (int index = 0; index < values.length; index++) {
        assertThat(columns.decodeValue(index)).isEqualTo(values[index]);
        assertThat(columns.isInteger(index)).isEqualTo(values[index] instanceof Value.Int64);
        if (columns.isInteger(index)) {
          assertThat(columns.getInteger(index)).isEqualTo(values[index].asLong());
        }
        if (random.nextInt(3) == 0) {
          values[index] = createValue();
          ValueCodec.encode(values[index], editor.replaceColumn(index));
        }
      }
      assertThat(editor.finish().toByteArray()).isEqualTo(RowCodec.encode(values));
    }
  }

  private Value createValue() {
    long number = random.nextLong() >> random.nextInt(Long.SIZE);
    return switch (random.nextInt(7)) {
      case 0 -> Value.NULL;
      case 1 -> Value.of(number);
      case 2 -> Value.of(random.nextDouble());
      case 3 -> Value.of("é".repeat(random.nextInt(100)));
      case 4 -> Value.of(random.nextBoolean());
      case 5 -> Value.of(new byte[random.nextInt(10) == 0 ? 20_000 : random.nextInt(4)]);
      default -> Value.of(Instant.ofEpochSecond(number >> 30, random.nextInt(1_000_000_000)));
    };
  }
}
