package io.twofold.transfer;

import io.twofold.model.Operation;
import io.twofold.server.json.JsonInput;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.function.Consumer;

/** One JSON value on each line. Blank lines are skipped. */
final class JsonLinesParser implements RecordParser {
  private final ImportTarget target;
  private long lineNumber = 1;

  JsonLinesParser(ImportTarget target) {
    this.target = target;
  }

  @Override
  public void parseRecords(BufferedReader reader, Consumer<InputRecord> consumer)
      throws IOException {
    for (String line; (line = reader.readLine()) != null; lineNumber++) {
      if (!line.isBlank()) {
        JsonInput json = JsonInput.parse("the line", line);
        Operation operation = target.parseRecord(json);
        consumer.accept(
            new InputRecord(
                lineNumber, line.length(), operation, "", target.parseAttributes(json)));
      }
    }
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }
}
