package io.twofold.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.twofold.configuration.CommandException;
import io.twofold.model.TwofoldException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A file to import, which is read more than once. Errors name the file and the line. */
public record InputFile(Path path, Charset charset, Supplier<RecordParser> parserFactory) {
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  public InputFile {
    requireRegularFile(path);
  }

  static void requireRegularFile(Path path) {
    if (!Files.isRegularFile(path)) {
      throw new CommandException(path + " is not a regular file");
    }
  }

  /** Refuses a mark at the start of a record, which would become an invisible part of its field. */
  static void requireNoByteOrderMark(@Nullable String recordStart) {
    if (recordStart != null && recordStart.startsWith(String.valueOf(BYTE_ORDER_MARK))) {
      throw FieldParser.createError(
          "the line starts with a byte order mark (U+FEFF), as in concatenated files. Import each file separately, or use --format jsonl for a value that starts with that character");
    }
  }

  void readRecords(Consumer<InputRecord> consumer) {
    RecordParser parser = parserFactory.get();
    try (BufferedReader reader = Files.newBufferedReader(path, charset)) {
      skipByteOrderMark(reader);
      parser.parseRecords(reader, consumer);
    } catch (TwofoldException e) {
      throw createError(parser.getLineNumber(), String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw createReadError(parser.getLineNumber(), e);
    } catch (UncheckedIOException e) {
      throw createReadError(parser.getLineNumber(), requireNonNull(e.getCause()));
    }
  }

  static void skipByteOrderMark(BufferedReader reader) throws IOException {
    reader.mark(1);
    if (reader.read() != BYTE_ORDER_MARK) {
      reader.reset();
    }
  }

  /** Returns the SHA-256 of {@code prefix} and the file's bytes. */
  static byte[] computeDigest(Path path, String prefix) throws IOException {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
    digest.update(prefix.getBytes(UTF_8));
    try (InputStream input = new DigestInputStream(Files.newInputStream(path), digest)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
    return digest.digest();
  }

  CommandException createError(long lineNumber, String problem) {
    return new CommandException(path + ", line " + lineNumber + ": " + problem);
  }

  private CommandException createReadError(long lineNumber, IOException cause) {
    return cause instanceof CharacterCodingException
        ? createError(
            lineNumber,
            "this line or a later one is not " + charset + "; name the encoding with --encoding")
        : createError(lineNumber, cause.toString());
  }
}
