package io.twofold.mongodb.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.mongodb.bson.BsonMapping;
import io.twofold.mongodb.bson.JsonToBson;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Locale;

/**
 * What an object in the form of Extended JSON denotes in a backup of release 0.2.0 or 0.3.0. Those
 * wrote the same text for a typed value and for an ordinary object with its wrapper's members.
 */
public enum WrapperInterpretation {
  /** The value of the wrapper's BSON type, also an irregular one such as a binary of subtype 7. */
  TYPED,
  /** An ordinary object. */
  LITERAL;

  /** Returns whether MongoDB would store different values for the two interpretations. */
  public static boolean isAmbiguous(byte[] json) {
    return !Arrays.equals(TYPED.convertDocument(json), LITERAL.convertDocument(json));
  }

  /** Returns the spelling of compact {@code json} that has only this interpretation. */
  public byte[] convertDocument(byte[] json) {
    byte[] escaped =
        escapeNames(
            json,
            this == LITERAL ? JsonToBson.LITERAL_ESCAPE_INDEX : JsonToBson.IRREGULAR_ESCAPE_INDEX);
    return escaped.length == json.length ? json : BsonMapping.INSTANCE.normalize(escaped);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Escapes the letter at {@code nameIndex} of each name that starts like that of a wrapper. */
  private static byte[] escapeNames(byte[] json, int nameIndex) {
    ByteArrayOutputStream output = new ByteArrayOutputStream(json.length);
    int copiedOffset = 0;
    for (int offset = 0; offset < json.length; offset++) {
      if (json[offset] != '"') {
        continue;
      }
      int start = ++offset;
      while (json[offset] != '"') {
        offset += json[offset] == '\\' ? 2 : 1;
      }
      boolean isName = offset + 1 < json.length && json[offset + 1] == ':';
      if (isName && json[start] == '$' && isLetter(json[start + 1]) && isLetter(json[start + 2])) {
        output.write(json, copiedOffset, start + nameIndex - copiedOffset);
        output.writeBytes("\\u%04x".formatted(json[start + nameIndex]).getBytes(UTF_8));
        copiedOffset = start + nameIndex + 1;
      }
    }
    output.write(json, copiedOffset, json.length - copiedOffset);
    return output.toByteArray();
  }

  private static boolean isLetter(byte character) {
    return character >= 'a' && character <= 'z';
  }
}
