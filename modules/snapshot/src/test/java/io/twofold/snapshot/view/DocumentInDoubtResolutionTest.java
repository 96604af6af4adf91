package io.twofold.snapshot.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.twofold.document.json.ValueMapping;
import io.twofold.model.Catalog;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class DocumentInDoubtResolutionTest {
  @Test
  void viewAllocatesNothingForEachCollection() {
    Map<String, Catalog.DocumentCollection> collections = new HashMap<>();
    for (int id = 1; id <= 4_000; id++) {
      collections.put("c" + id, new Catalog.DocumentCollection(id, "c" + id));
    }
    Catalog catalog = new Catalog(1, 4_001, Map.of(), collections);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    List<Object> views =
        new ArrayList<>(List.of(new DocumentInDoubtResolution(catalog, ValueMapping.VERBATIM)));

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    views.add(new DocumentInDoubtResolution(catalog, ValueMapping.VERBATIM));
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(4_000);
    assertThat(views).doesNotHaveDuplicates();
  }
}
