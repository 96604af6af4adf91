package io.twofold.storage;

import io.twofold.runtime.ByteSlice;
import java.io.IOException;
import java.util.BitSet;

/**
 * Replaces a {@link Database} with the files of another one's {@link DatabaseExport}. Complete
 * files outlast it and a crash, so the next replacement needs only the others (R130). Thread-safe.
 */
public interface FileReplacement extends AutoCloseable {
  /** Decides whether the opened files hold the state that their sender has described. */
  interface Verifier {
    boolean accepts(Checkpoint checkpoint) throws IOException;
  }

  /** Returns the indexes of the files that were missing at the start. */
  BitSet getMissingFiles();

  /**
   * Begins a file at offset 0, or continues the last one. Returns false for any other offset, or
   * after the end of this replacement.
   */
  boolean tryWrite(int fileIndex, long offset, ByteSlice bytes) throws IOException;

  /**
   * Replaces the state, atomically and durably. Returns false, and keeps the state, if a file is
   * missing, the engine cannot open the files, or {@code verifier} rejects what they hold.
   */
  boolean tryCommit(Verifier verifier) throws IOException;

  @Override
  void close();
}
