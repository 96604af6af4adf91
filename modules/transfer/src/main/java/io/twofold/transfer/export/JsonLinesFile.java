package io.twofold.transfer.export;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.io.CountingOutputStream;
import io.twofold.server.json.JsonOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;

/** A file with one JSON value on each line. */
final class JsonLinesFile<T> implements RecordFile<T> {
  private final CountingOutputStream output;
  private final JsonGenerator generator;
  private final Function<T, JsonOutput> encoder;

  JsonLinesFile(Path path, Function<T, JsonOutput> encoder) throws IOException {
    this.output = new CountingOutputStream(Files.newOutputStream(path));
    this.generator = JsonOutput.FACTORY.createGenerator(output).setRootValueSeparator(null);
    this.encoder = encoder;
  }

  @Override
  public void writeRecord(T record) throws IOException {
    encoder.apply(record).writeTo(generator);
    generator.writeRaw('\n');
  }

  @Override
  public long estimateSize() {
    return output.getCount();
  }

  @Override
  public void close() throws IOException {
    generator.close();
  }
}
