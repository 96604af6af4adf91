package io.twofold.storage.state;

import io.twofold.storage.Database;
import io.twofold.storage.DatabaseExport;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The files of a checkpoint, and its metadata. Like a database after a crash, the files may already
 * lack ranges that a later checkpoint deletes: see {@link Database#beginUpdate}.
 */
public record CheckpointExport(DatabaseExport files, byte @Nullable [] metadata) {

  /** Exports the newest checkpoint. Blocks. The caller closes {@code files}. */
  public static CheckpointExport create(Database database) throws IOException {
    while (true) {
      byte[] metadata = LogReplayer.readCheckpointMetadata(database);
      DatabaseExport files = database.exportFiles();
      boolean isUnchanged = false;
      try {
        isUnchanged = Arrays.equals(metadata, LogReplayer.readCheckpointMetadata(database));
      } finally {
        if (!isUnchanged) {
          files.close();
        }
      }
      if (isUnchanged) {
        return new CheckpointExport(files, metadata);
      }
    }
  }
}
