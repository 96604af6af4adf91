package io.twofold.archive.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.model.Catalog;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardId;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.raft.LogPosition;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.Message;
import io.twofold.topology.metadata.CatalogCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever an object holds, its reader returns a value or throws an error that names it. */
class ObjectFuzzTest {
  private static final String NAME = "archive/object";
  private static final int ITERATION_COUNT = 20_000;
  private static final LogPosition POSITION = new LogPosition(3, 4_000);

  record Sample(Message value, Function<ByteReader, Message> decoder) {}

  static List<Sample> listSamples() {
    Catalog catalog =
        Catalog.EMPTY
            .apply(new SchemaChange.CreateCollection("trips"))
            .apply(
                new SchemaChange.CreateTable(
                    new TableSchema(
                        "billing",
                        List.of("id"),
                        List.of(),
                        List.of(
                            Column.of("id", ColumnType.INT64),
                            Column.of("cents", ColumnType.INT64).withMin(Value.of(0))))));
    return List.of(
        new Sample(new ArchiveHeader("history", "history-1"), ArchiveHeader::decode),
        new Sample(
            new RestorePoint(
                7,
                1_000,
                0,
                "1-hash",
                new ShardCounts(1, 2, 3),
                List.of(
                    new RestorePoint.ShardState(
                        new ShardId(Role.ROW, 3), 2, null, new ChainEnd(5, POSITION, -1, 9))),
                4),
            RestorePoint::decode),
        new Sample(
            new Base(
                new Base.Summary(2, 5, POSITION, 1, 1_000),
                List.of(
                    new Base.StoredFile("000012.sst", List.of(new Base.Part(1, "key", 900, 6))))),
            Base::decode),
        new Sample(
            new LogSegment(
                POSITION,
                9,
                List.of(
                    new LogSegment.Entry(3, new byte[20]), new LogSegment.Entry(4, new byte[0]))),
            LogSegment::decode),
        new Sample(toMessage(catalog), reader -> toMessage(Archive.decodeCatalog(reader))));
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void objectIsReadBackOnlyUnderItsName(Sample sample) throws IOException {
    assertThat(
            decodeObject(sample, ObjectCodec.encodeObject(NAME, sample.value).toByteArray())
                .toBytes())
        .isEqualTo(sample.value.toBytes());
    assertThatThrownBy(
            () ->
                decodeObject(sample, ObjectCodec.encodeObject("other", sample.value).toByteArray()))
        .hasMessageContaining("another name");
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void everyChangeOfAnObjectIsDetected(Sample sample) {
    byte[] original = ObjectCodec.encodeObject(NAME, sample.value).toByteArray();
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < ITERATION_COUNT / 10; iteration++) {
      byte[] changed = mutateBytes(original, random);
      if (!Arrays.equals(changed, original)) {
        assertThatThrownBy(() -> decodeObject(sample, changed))
            .hasMessageContaining(NAME + " is damaged");
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void changedBodyWithAValidChecksumCausesNoOtherException(Sample sample) {
    SplittableRandom random = new SplittableRandom(2);
    int refusalCount = 0;
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      byte[] body = mutateBytes(sample.value.toBytes(), random);
      try {
        decodeObject(
            sample, ObjectCodec.encodeObject(NAME, writer -> writer.writeRaw(body)).toByteArray());
      } catch (IOException e) {
        assertThat(e).hasMessageContaining(NAME);
        refusalCount++;
      }
    }
    assertThat(refusalCount).isGreaterThan(ITERATION_COUNT / 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"..", "../log", "/etc", ""})
  void baseCannotNameAFileOutsideItsDatabase(String fileName) {
    Base base =
        new Base(
            new Base.Summary(2, 5, POSITION, 1, 1_000),
            List.of(new Base.StoredFile(fileName, List.of())));

    assertThatThrownBy(
            () ->
                decodeObject(
                    new Sample(base, Base::decode),
                    ObjectCodec.encodeObject(NAME, base).toByteArray()))
        .hasMessageContaining("invalid file name");
  }

  private static Message toMessage(Catalog catalog) {
    return writer -> CatalogCodec.encode(catalog, writer);
  }

  private static Message decodeObject(Sample sample, byte[] bytes) throws IOException {
    return ObjectCodec.decodeObject(NAME, new ByteArrayInputStream(bytes), sample.decoder);
  }

  private static byte[] mutateBytes(byte[] original, SplittableRandom random) {
    byte[] bytes =
        Arrays.copyOf(
            original,
            random.nextInt(4) == 0 ? random.nextInt(original.length + 8) : original.length);
    for (int count = random.nextInt(1, 4); count > 0 && bytes.length > 0; count--) {
      int start = random.nextInt(bytes.length);
      int end = Math.min(bytes.length, start + (random.nextInt(4) == 0 ? random.nextInt(10) : 1));
      Arrays.fill(bytes, start, end, (byte) random.nextInt());
    }
    return bytes;
  }
}
