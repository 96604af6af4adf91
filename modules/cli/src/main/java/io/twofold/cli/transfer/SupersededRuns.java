package io.twofold.cli.transfer;

import com.dynatrace.hash4j.hashing.Hashing;
import io.twofold.client.TwofoldClient;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Status;
import io.twofold.model.StoreImport;
import io.twofold.model.TwofoldException;
import java.util.HexFormat;
import java.util.Objects;

/**
 * The runs whose {@link StoreImport} a later run has replaced. Each is an aborted id without a
 * time, so it never expires and the catalog does not grow.
 */
record SupersededRuns(TwofoldClient client, OutcomeLookup lookup) {
  void addRun(RunDigest digest, ImportTarget target) {
    Reply reply = client.await(client.submit(new Request.Resolve(formatId(digest, target))));
    if (reply.status() != Status.ABORTED) {
      throw new TwofoldException(reply.status(), Objects.requireNonNull(reply.error()));
    }
  }

  boolean containsRun(RunDigest digest, ImportTarget target) {
    return client.await(lookup.getStatus(formatId(digest, target))) == Status.ABORTED;
  }

  /** The id has the form of a batch id, which exports omit. No run has version 0. */
  private static String formatId(RunDigest digest, ImportTarget target) {
    byte[] hash =
        Hashing.xxh3_128().hashCharsTo128Bits(digest.data() + digest.options()).toByteArray();
    return StoreImport.BATCH_ID_PREFIX
        + "0/"
        + HexFormat.of().formatHex(hash)
        + "/"
        + target.getId()
        + "#0";
  }
}
