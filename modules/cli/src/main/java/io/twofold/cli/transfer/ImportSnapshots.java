package io.twofold.cli.transfer;

import io.twofold.backup.cut.Cut;
import io.twofold.backup.cut.DriverRequest;
import io.twofold.backup.snapshot.SnapshotService;
import io.twofold.client.Snapshot;
import io.twofold.client.TwofoldClient;
import io.twofold.runtime.ByteReader;

/** Opens snapshots under a backup's lease, which alone may read an unfinished import's stores. */
public final class ImportSnapshots {
  private ImportSnapshots() {}

  public static Snapshot openSnapshot(TwofoldClient client) {
    byte[] cut = client.await(client.exchangeBackupMessage(new DriverRequest.TakeCut().toBytes()));
    return client.getSnapshot(SnapshotService.formatName(Cut.decode(new ByteReader(cut))));
  }
}
