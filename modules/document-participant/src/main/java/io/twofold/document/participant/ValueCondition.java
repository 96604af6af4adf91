package io.twofold.document.participant;

import io.twofold.document.json.JsonScanner;
import io.twofold.document.json.ValueMapping;
import io.twofold.runtime.ByteReader;
import io.twofold.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a check or filter requires of a value: each condition that is not null.
 *
 * @param value compact text
 */
record ValueCondition(@Nullable Boolean exists, byte @Nullable [] value, @Nullable Integer length) {
  /** Throws an INVALID {@link TwofoldException} unless the fields of {@code subject} are valid. */
  static void validate(
      String subject, @Nullable Boolean exists, boolean hasValue, @Nullable Integer length) {
    if (exists == null && !hasValue && length == null) {
      throw DocumentBinder.createError(subject + " needs at least one of exists, value and length");
    }
    if (length != null && length < 0) {
      throw DocumentBinder.createError("length is " + length + ", expected at least 0");
    }
  }

  static ValueCondition decode(ByteReader reader) {
    return new ValueCondition(
        reader.readOptional(ByteReader::readBoolean),
        reader.readOptional(ByteReader::readBytes),
        reader.readOptional(ByteReader::readVarintAsInt));
  }

  void encode(ByteWriter writer) {
    writer
        .writeOptional(exists, (flag, output) -> output.writeBoolean(flag))
        .writeOptional(value, (text, output) -> output.writeBytes(text))
        .writeOptional(length, (count, output) -> output.writeVarint(count));
  }

  /** Describes the first condition that {@code actual} violates, or returns null. */
  @Nullable String findViolation(byte @Nullable [] actual, ValueMapping mapping) {
    if (actual == null) {
      boolean needsValue = value != null || length != null || Boolean.TRUE.equals(exists);
      return needsValue ? "does not exist" : null;
    }
    if (Boolean.FALSE.equals(exists)) {
      return "exists";
    }
    if (value != null && !mapping.areEqual(value, actual)) {
      return "does not have the expected value";
    }
    if (length == null) {
      return null;
    }
    int actualLength = JsonScanner.countChildren(actual);
    if (actualLength < 0) {
      return "is a scalar, expected an array or object of length " + length;
    }
    return actualLength == length ? null : "has length " + actualLength + ", expected " + length;
  }
}
