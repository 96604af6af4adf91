package io.twofold.document.participant;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.document.store.DocumentKeys;
import io.twofold.model.Operation;
import io.twofold.model.Result;
import io.twofold.model.Result.ScannedDocument;
import io.twofold.replication.ReplicatedStore.Entry;
import io.twofold.transaction.ScanPage;
import java.util.List;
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
}
