package io.twofold.transfer;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.function.Consumer;

/** Parses one pass over an input file. A bad record throws {@code TwofoldException}. */
interface RecordParser {
  void parseRecords(BufferedReader reader, Consumer<InputRecord> consumer) throws IOException;

  /** Returns the line on which the current record starts. */
  long getLineNumber();
}
