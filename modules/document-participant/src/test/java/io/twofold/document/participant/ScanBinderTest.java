package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.json.ValueMapping;
import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Catalog;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.Result.ScannedDocument;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.transaction.BoundOperation;
import io.twofold.transaction.ScanPage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScanBinderTest {
  @Test
  void pageRetainsNoDecodedDocument() {
    List<Entry> entries =
        List.of(
            new Entry(DocumentKeys.encode(1, "a").bytes(), "1".getBytes(UTF_8)),
            new Entry(DocumentKeys.encode(1, "b").bytes(), new byte[0]));

    Result page =
        ScanBinder.mergePages(
            new Operation.DocumentScan("c", "", "", "", "/n", 0, null),
            List.of(new ScanPage(entries, null).toBytes()));

    List<ScannedDocument> documents = ((Result.Documents) page).documents();
    assertThat(documents)
        .containsExactly(new ScannedDocument("a", "1"), new ScannedDocument("b", null));
    ScannedDocument decoded = documents.getFirst();
    assertThat(documents.getFirst()).isNotSameAs(decoded);
  }

  @Test
  void lookupKeepsTheFingerprintOfItsGivenSpelling() {
    ValueMapping rounding =
        new ValueMapping() {
          @Override
          public byte[] normalize(byte[] value) {
            return new byte[] {'2'};
          }
        };
    Catalog catalog =
        Catalog.EMPTY
            .apply(new SchemaChange.CreateCollection("c"))
            .apply(new SchemaChange.AddCollectionIndex("c", "i", List.of("/v"), false));
    Operation.DocumentScan lookup =
        new Operation.DocumentScan("c", "", "", "", "", 10, null)
            .withIndex(
                new Operation.DocumentIndexRange("i", Map.of("/v", "1.9"), Map.of(), Map.of()));
    ShardCounts counts = new ShardCounts(1, 1, 1);

    BoundOperation given =
        new DocumentBinder(counts, true, 1_000, ValueMapping.VERBATIM).bind(lookup, catalog);
    BoundOperation stored = new DocumentBinder(counts, true, 1_000, rounding).bind(lookup, catalog);
    assertThat(stored.command()).isNotEqualTo(given.command());
    assertThat(stored.fingerprintInputWriter().toByteArray())
        .isEqualTo(given.fingerprintInputWriter().toByteArray());
  }
}
