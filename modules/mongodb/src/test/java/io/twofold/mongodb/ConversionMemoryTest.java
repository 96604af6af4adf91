package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twofold.document.json.Draft;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.Outline;
import io.twofold.document.store.DocumentFormat;
import io.twofold.model.ErrorCode;
import io.twofold.mongodb.bson.BsonMapping;
import io.twofold.runtime.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.RawBsonDocument;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Converts documents of many small values in a process whose heap cannot hold their trees. */
final class ConversionMemoryTest {
  private static final int DEEP_EDIT_COUNT = 10_000;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "objects",
        "members",
        "oversize",
        "scope",
        "nestedScopes",
        "branchingScopes",
        "wrapperNames",
        "oversizeScopes",
        "edit",
        "deepPathsPatch",
        "deepPathsBodyRecord",
        "reservedName",
        "misplacedAppends"
      })
  void conversionFitsASmallHeap(String shape) throws Exception {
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
    assertThat(exitCode).as(output).isZero();
  }

  public static void main(String[] arguments) {
    switch (arguments[0]) {
      case "objects" ->
          checkRoundTrip(
              "{\"$type\":\"trip\",\"a\":["
                  + "{\"p\":{\"q\":{\"r\":{\"v\":1}}}},".repeat(180_000)
                  + "{}]}");
      case "scope" -> checkRoundTrip("{\"$code\":\"\",\"$scope\":" + createLargeObject() + "}");
      case "nestedScopes" ->
          checkRoundTrip(
              "{\"$code\":\"\",\"$scope\":{\"a\":".repeat(40)
                  + createLargeObject()
                  + "}}".repeat(40));
      case "branchingScopes" -> checkRoundTrip(createScopeTree(18));
      case "wrapperNames" ->
          checkRoundTrip(
              "{\"$undefined\":{\"$binary\":{\"base64\":{\"$code\":\"\",\"$scope\":"
                  + createLargeObject()
                  + "},\"subType\":\"00\"}}}");
      case "members" -> checkRoundTrip(createWideObject(700_000));
      case "edit" -> checkEdit("{\"$oid\":\"\",\"b\":" + createLargeObject() + "}");
      case "deepPathsPatch" ->
          assertThat(MongoPatch.encode(createDeepEdits(), 0, null))
              .isInstanceOfSatisfying(
                  MongoPatch.Replacement.class,
                  patch ->
                      checkRecord(new RawBsonDocument(patch.fields()), createDeepEditsResult()));
      case "deepPathsBodyRecord" -> {
        ByteWriter record = new ByteWriter();
        createDeepEdits().forEach(edit -> edit.encode(record));
        byte[] text = DocumentFormat.decodeBody(record.toByteArray()).read("");
        assertThat(Arrays.equals(text, createDeepEditsResult().getBytes(UTF_8))).isTrue();
      }
      case "reservedName" ->
          checkRecord(
              new BsonDocument("$a", encodeLargeObject()), "{\"$a\":" + createLargeObject() + "}");
      case "misplacedAppends" ->
          checkRecord(
              new BsonDocument(
                      RecordFormat.VALUE,
                      new BsonArray(List.of(BsonArray.parse("[1]"), encodeLargeObject())))
                  .append("0", BsonArray.parse("[2]")),
              "[[1,2]," + createLargeObject() + "]");
      case "oversizeScopes" ->
          checkRejection(
              ("{\"$scope\":{\"a\":[" + "0,".repeat(1_000_000) + "0],\"b\":").repeat(7)
                  + "0"
                  + "}}".repeat(7));
      default -> checkRejection("[" + "0,".repeat(4_000_000) + "0]");
    }
  }

  private static String createLargeObject() {
    return "{\"a\":[" + "{\"p\":{\"q\":{\"r\":{\"v\":1}}}},".repeat(300_000) + "{}]}";
  }

  private static List<Edit> createDeepEdits() {
    return IntStream.range(0, DEEP_EDIT_COUNT)
        .<Edit>mapToObj(index -> new Edit.Assign("/a" + index + "/a".repeat(90), new byte[] {'1'}))
        .toList();
  }

  private static String createDeepEditsResult() {
    return IntStream.range(0, DEEP_EDIT_COUNT)
        .mapToObj(index -> "\"a" + index + "\":" + "{\"a\":".repeat(90) + "1" + "}".repeat(90))
        .collect(joining(",", "{", "}"));
  }

  private static String createScopeTree(int depth) {
    if (depth == 0) {
      return "0";
    }
    return "{\"$code\":\"\",\"$scope\":{\"a\":%1$s,\"b\":%1$s}}"
        .formatted(createScopeTree(depth - 1));
  }

  private static RawBsonDocument encodeLargeObject() {
    return new RawBsonDocument(encodeFields(createLargeObject().getBytes(UTF_8)));
  }

  private static void checkRejection(String json) {
    assertThatThrownBy(() -> encodeFields(json.getBytes(UTF_8)))
        .isInstanceOfSatisfying(
            EditException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.TOO_LARGE));
  }

  private static void checkEdit(String json) {
    Draft draft = new Draft(new Outline(0, null));
    assertThat(draft.tryApply(new Edit.Replace(json.getBytes(UTF_8)))).isTrue();
    assertThat(BsonMapping.INSTANCE.validateEdit(new Edit.Assign("/c", "1".getBytes(UTF_8)), draft))
        .isTrue();
  }

  /** Decodes a record with {@code fields}, whose large values are already encoded. */
  private static void checkRecord(BsonDocument fields, String expectedJson) {
    RawBsonDocument record = new RawBsonDocument(RecordFormat.toBytes(fields));
    assertThat(
            Arrays.equals(RecordFormat.decodeRecord(record).text(), expectedJson.getBytes(UTF_8)))
        .isTrue();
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
        RecordFormat.encodeRecord(
            new BsonString("key"), RecordFormat.encodeMetadata(2, 0), encodeFields(text));
    assertThat(Arrays.equals(RecordFormat.decodeRecord(record).text(), text)).isTrue();
  }

  private static byte[] encodeFields(byte[] text) {
    BsonMapping.requireWritable(text);
    MongoPatch patch =
        MongoPatch.encode(List.of(new Edit.Replace(BsonMapping.INSTANCE.normalize(text))), 0, null);
    IndexRestrictions.Index wildcard =
        new IndexRestrictions.Index(
            "all", new IndexCoverage("$**", new BsonDocument()), true, true, List.of());
    assertThat(new IndexRestrictions(List.of(wildcard), StructureRules.NONE).tryValidate(patch))
        .isTrue();
    return ((MongoPatch.Replacement) patch).fields();
  }
}
