package io.twofold.transfer;

import io.twofold.client.Snapshot;
import io.twofold.client.TwofoldClient;
import io.twofold.runtime.ByteReader;
import io.twofold.snapshot.SnapshotService;
import io.twofold.snapshot.cut.Cut;
import io.twofold.snapshot.cut.DriverRequest;

/** Opens snapshots under a backup's lease, which alone may read an unfinished import's stores. */
public final class ImportSnapshots {
  private ImportSnapshots() {}

  public static Snapshot openSnapshot(TwofoldClient client) {
    byte[] cut = client.await(client.exchangeBackupMessage(new DriverRequest.TakeCut().toBytes()));
    return client.getSnapshot(SnapshotService.formatName(Cut.decode(new ByteReader(cut))));
  }
}
