package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.model.ErrorCode;
import io.twofold.mongodb.bson.BsonMapping;
import java.util.Arrays;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Converts documents of many small values in a process whose heap cannot hold their trees. */
final class ConversionMemoryTest {
  @ParameterizedTest
  @ValueSource(strings = {"objects", "members", "oversize"})
  void conversionFitsASmallHeap(String shape) throws Exception {
    checkConversion(shape);
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void conversionOfALargeWrapperFitsASmallHeap() throws Exception {
    checkConversion("wrapper");
  }

  private void checkConversion(String shape) throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx128m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                shape)
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    int exitCode = process.waitFor();
    assertSoftly(softly -> softly.assertThat(exitCode).as(output).isZero());
  }

  public static void main(String[] arguments) {
    switch (arguments[0]) {
      case "objects" ->
          checkRoundTrip(
              "{\"$type\":\"trip\",\"a\":["
                  + "{\"p\":{\"q\":{\"r\":{\"v\":1}}}},".repeat(180_000)
                  + "{}]}");
      case "wrapper" ->
          checkRoundTrip(
              "{\"$code\":\"\",\"$scope\":{\"a\":["
                  + "{\"p\":{\"q\":{\"r\":{\"v\":1}}}},".repeat(300_000)
                  + "{}]}}");
      case "members" -> checkRoundTrip(createWideObject(700_000));
      default ->
          assertThatThrownBy(
                  () -> encodeFields(("[" + "0,".repeat(4_000_000) + "0]").getBytes(UTF_8)))
              .isInstanceOfSatisfying(
                  EditException.class,
                  error -> assertThat(error.getCode()).isEqualTo(ErrorCode.TOO_LARGE));
    }
  }

  private static String createWideObject(int memberCount) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < memberCount; index++) {
      text.append(index == 0 ? "{\"" : ",\"").append(Integer.toString(index, 36)).append("\":0");
    }
    return text.append('}').toString();
  }

  private static void checkRoundTrip(String json) {
    byte[] text = json.getBytes(UTF_8);
    RawBsonDocument record =
        RecordFormat.encodeRecord("key", RecordFormat.encodeMetadata(2), encodeFields(text));
    assertThat(Arrays.equals(RecordFormat.decodeRecord(record).text(), text)).isTrue();
  }

  private static byte[] encodeFields(byte[] text) {
    BsonMapping.requireValidDates(text);
    MongoPatch patch =
        MongoPatch.encode(List.of(new Edit.Replace(BsonMapping.INSTANCE.normalize(text))), 0, null);
    IndexRestrictions.Index wildcard =
        new IndexRestrictions.Index(
            "all", new IndexCoverage("$**", new BsonDocument()), true, true);
    assertThat(new IndexRestrictions(List.of(wildcard)).tryValidate(patch)).isTrue();
    return ((MongoPatch.Replacement) patch).fields();
  }
}
