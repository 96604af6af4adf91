package io.twofold.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.external.CollectionAttachment;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.external.DocumentDatabases;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.KeyType;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.TwofoldException;
import io.twofold.node.ExternalDatabases;
import io.twofold.simulator.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class OverlappingCollectionAttachmentTest extends ScriptedCluster {
  private static final String NAME = "trips";

  /** Leaves the result of each attachment's scan to the test. */
  private record ScriptedDatabases(
      DocumentDatabases delegate, List<CompletableFuture<CollectionAttachment>> scans)
      implements DocumentDatabases {
    @Override
    public CompletableFuture<CollectionAttachment> attachCollection(
        String name, KeyType keyType, boolean mayAlter) {
      scans.add(new CompletableFuture<>());
      return scans.getLast();
    }

    @Override
    public DocumentDatabase getDatabase(ShardId shard) {
      return delegate.getDatabase(shard);
    }

    @Override
    public CompletableFuture<?> checkCatalog(Catalog current, Catalog next) {
      return delegate.checkCatalog(current, next);
    }

    @Override
    public CompletableFuture<?> applyCatalog(Catalog catalog) {
      return delegate.applyCatalog(catalog);
    }

    @Override
    public CompletableFuture<?> finishDetachments(Catalog catalog) {
      return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<?> probeDatabase(ShardId shard) {
      return delegate.probeDatabase(shard);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }

  @Test
  void attachmentWhoseScanFailsAfterAnotherSucceededIsARepeat() {
    startCluster(StoreKind.DOCUMENTS, "document_store_servers=1");
    ScriptedDatabases databases =
        new ScriptedDatabases(cluster.getDocumentDatabase(), new ArrayList<>());
    cluster
        .listGateways()
        .forEach(host -> host.setDatabases(new ExternalDatabases(List.of(), _ -> databases)));
    restartNodes(Role.COORDINATOR);
    List<CompletableFuture<Catalog>> replies = new ArrayList<>();
    for (Host gateway : cluster.listGateways().subList(0, 2)) {
      replies.add(gateway.node().cluster().changeSchema(new SchemaChange.AttachCollection(NAME)));
      cluster.waitUntil("the scan starts", 5_000, () -> databases.scans.size() == replies.size());
    }

    databases.scans.getFirst().complete(new CollectionAttachment(KeyType.STRING, List.of(), false));
    waitFor(replies.getFirst());
    databases
        .scans
        .getLast()
        .completeExceptionally(
            TwofoldException.invalid(ErrorCode.MALFORMED, "a field starts with _twofold"));

    assertThat(waitFor(replies.getLast()).collections()).containsKey(NAME);
  }
}
