package io.twofold.server.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.function.Function;

/** A JSON value that writes itself. */
public interface JsonOutput {
  JsonFactory FACTORY =
      JsonFactory.builder().enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8).build();

  void writeTo(JsonGenerator json) throws IOException;

  /** Returns the value as one line of UTF-8, with its line break. */
  default byte[] toBytes() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(256);
    writeLine(bytes);
    return bytes.toByteArray();
  }

  /** Writes what {@link #toBytes} returns, and closes {@code output}. */
  default void writeLine(OutputStream output) {
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      writeTo(json);
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns an object whose fields {@code fields} writes. */
  static JsonOutput ofObject(JsonOutput fields) {
    return json -> {
      json.writeStartObject();
      fields.writeTo(json);
      json.writeEndObject();
    };
  }

  static <T> void writeArrayField(
      JsonGenerator json, String name, Collection<T> elements, Function<T, JsonOutput> encoder)
      throws IOException {
    json.writeArrayFieldStart(name);
    for (T element : elements) {
      encoder.apply(element).writeTo(json);
    }
    json.writeEndArray();
  }

  static void writeStringsField(JsonGenerator json, String name, Collection<String> strings)
      throws IOException {
    writeArrayField(json, name, strings, string -> output -> output.writeString(string));
  }
}
