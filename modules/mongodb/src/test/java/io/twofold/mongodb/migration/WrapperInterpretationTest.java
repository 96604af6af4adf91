package io.twofold.mongodb.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.json.ParsedJson;
import io.twofold.mongodb.bson.JsonToBson;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WrapperInterpretationTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'$oid':'0123456789abcdef01234567'}",
        "{'$numberInt':'5'}",
        "{'$date':{'$numberLong':'-1'}}",
        "{'$binary':{'base64':'AP8=','subType':'07'}}",
        "{'$regularExpression':{'pattern':'x','options':'1'}}"
      })
  void wrapperIsATypedValueOrAnObject(String wrapper) {
    byte[] json = toJson(wrapper);

    assertThat(WrapperInterpretation.isAmbiguous(json)).isTrue();
    assertThat(JsonToBson.parse(WrapperInterpretation.TYPED.convertDocument(json)).isDocument())
        .isFalse();
    byte[] literal = WrapperInterpretation.LITERAL.convertDocument(json);
    assertThat(JsonToBson.parse(literal).isDocument()).isTrue();
    assertThat(ParsedJson.areEqual(literal, json)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'$oid'",
        "{'a':1.5,'$':{'$x':[]}}",
        "{'$oid':'short'}",
        "{'$price':'é\\'$oid\\':'}"
      })
  void documentWithoutAWrapperHasOneInterpretation(String document) {
    assertThat(WrapperInterpretation.isAmbiguous(toJson(document))).isFalse();
    assertThat(WrapperInterpretation.LITERAL.convertDocument(toJson(document)))
        .isEqualTo(toJson(document));
  }

  private static byte[] toJson(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
