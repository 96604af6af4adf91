package io.twofold.s3;

import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.core.exception.SdkException;

/**
 * The body of an object, which is requested again from its offset after a connection has failed.
 */
final class ResumingDownload extends InputStream {
  private static final int MAX_ATTEMPTS_PER_READ = 4;

  interface Opener {
    InputStream openAt(long offset) throws IOException;
  }

  private final String objectUrl;
  private final Opener opener;
  private InputStream body;
  private long offset;

  ResumingDownload(String objectUrl, Opener opener) throws IOException {
    this.objectUrl = objectUrl;
    this.opener = opener;
    this.body = opener.openAt(0);
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = readNBytes(1);
    return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
  }

  @Override
  public int read(byte[] buffer, int bufferOffset, int length) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        int byteCount = body.read(buffer, bufferOffset, length);
        offset += Math.max(0, byteCount);
        return byteCount;
      } catch (IOException | SdkException e) {
        if (attemptCount == MAX_ATTEMPTS_PER_READ) {
          throw new IOException(
              "cannot read %s at offset %d: %s".formatted(objectUrl, offset, e.getMessage()), e);
        }
        close();
        body = opener.openAt(offset);
      }
    }
  }

  @Override
  public void close() {
    try {
      body.close();
    } catch (IOException _) {
      // Closing reads the rest of the body, which nobody needs.
    }
  }
}
