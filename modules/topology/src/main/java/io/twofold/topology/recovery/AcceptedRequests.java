package io.twofold.topology.recovery;

import io.twofold.runtime.ByteReader;
import io.twofold.runtime.EventLoop;
import io.twofold.runtime.NodeRuntime;
import io.twofold.topology.ChecksummedFile;
import io.twofold.topology.identity.ClusterIdentityException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The undecided requests that a node has accepted. They are durable, because a node that resumed
 * its replicas after a restart could commit entries that the new epoch lacks.
 */
final class AcceptedRequests {
  private static final Logger logger = LoggerFactory.getLogger(AcceptedRequests.class);
  private static final int FORMAT_VERSION = 1;

  private final EventLoop loop;
  private final ChecksummedFile file;
  private final Executor worker;
  private volatile List<RecoveryRequest> requests = List.of();
  private boolean isStoring;
  private @Nullable String diskFailure;

  AcceptedRequests(NodeRuntime runtime) throws IOException {
    loop = runtime.loops().getFirst();
    file = new ChecksummedFile(runtime.disk(), "", "recovery-requests");
    worker = runtime.createWorker("recovery", 1);
    if (file.exists()) {
      ByteReader contents = file.read();
      if (contents == null || contents.readByte() != FORMAT_VERSION) {
        throw new ClusterIdentityException(
            "the data directory's file '%s' is damaged or from a later release"
                .formatted(file.getPath()));
      }
      requests = contents.readList(RecoveryRequest::decode);
    }
  }

  /** Returns the durable requests, oldest first. Thread-safe. */
  List<RecoveryRequest> listRequests() {
    return requests;
  }

  boolean isStoring() {
    return isStoring;
  }

  /** Returns why the last write failed, or null. */
  @Nullable String getDiskFailure() {
    return diskFailure;
  }

  /** Replaces the requests once that is durable. Does nothing during another write. */
  void storeRequests(List<RecoveryRequest> next, Runnable onStored) {
    if (isStoring) {
      return;
    }
    isStoring = true;
    worker.execute(
        () -> {
          try {
            writeFile(next);
            loop.execute(
                () -> {
                  isStoring = false;
                  diskFailure = null;
                  requests = next;
                  logger.info("the accepted recovery requests are now {}", next);
                  onStored.run();
                });
          } catch (IOException e) {
            loop.execute(
                () -> {
                  isStoring = false;
                  diskFailure = "cannot write %s: %s".formatted(file.getPath(), e.getMessage());
                });
          }
        });
  }

  private void writeFile(List<RecoveryRequest> next) throws IOException {
    if (next.isEmpty()) {
      file.delete();
    } else {
      file.write(
          writer -> writer.writeByte(FORMAT_VERSION).writeList(next, RecoveryRequest::encode));
    }
  }
}
