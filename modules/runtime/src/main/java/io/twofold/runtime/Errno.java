package io.twofold.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Error numbers of the C library. The JDK and RocksDB report one only as its {@code strerror} text,
 * which is in the language of the process. So each constant asks {@code strerror} for its own text.
 */
public enum Errno {
  ENOENT(2, "No such file or directory"),
  ENOSPC(28, "No space left on device"),
  EDQUOT(System.getProperty("os.name").equals("Linux") ? 122 : 69, "Disk quota exceeded");

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> texts;

  Errno(int number, String untranslatedText) {
    byte[] bytes = callStrerror(number);
    // The JDK decodes the text in the locale's charset, and RocksJava as UTF-8.
    texts =
        List.of(
            untranslatedText,
            new String(
                bytes,
                Charset.forName(System.getProperty("native.encoding"), StandardCharsets.UTF_8)),
            new String(bytes, StandardCharsets.UTF_8));
  }

  /** Returns whether an exception's {@code message} reports this error. */
  public boolean matchesMessage(@Nullable String message) {
    return message != null && texts.stream().anyMatch(message::contains);
  }

  @SuppressWarnings("restricted")
  private static byte[] callStrerror(int number) {
    Linker linker = Linker.nativeLinker();
    try {
      MemorySegment text =
          (MemorySegment)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("strerror"),
                      FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT))
                  .invokeExact(number);
      return text.reinterpret(Integer.MAX_VALUE)
          .getString(0, StandardCharsets.ISO_8859_1)
          .getBytes(StandardCharsets.ISO_8859_1);
    } catch (Throwable e) {
      throw new IllegalStateException("strerror failed for error number " + number, e);
    }
  }
}
