package io.twofold.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.api.wire.RequestTemplate;
import io.twofold.api.wire.RequestView;
import io.twofold.api.wire.RequestWire;
import io.twofold.api.wire.TemplateEncoder;
import io.twofold.coordinator.gateway.OperationCodec;
import io.twofold.document.participant.DocumentBinder;
import io.twofold.model.Catalog;
import io.twofold.model.Priority;
import io.twofold.model.Request;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardCounts;
import io.twofold.model.TwofoldException;
import io.twofold.rowstore.RowBinder;
import io.twofold.runtime.VersionRange;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Binds unusual requests with and without templates. {@code -Dfuzz.seeds=N} tries more. */
final class TemplateFuzzTest {
  private static final int REQUEST_COUNT = 4_000;
  private static final ShardCounts SHARD_COUNTS = new ShardCounts(2, 3, 5);

  private final OperationCodec codec =
      new OperationCodec(new RowBinder(SHARD_COUNTS), new DocumentBinder(SHARD_COUNTS));
  private Catalog catalog = Catalog.EMPTY;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("fuzz.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void templatedRequestHasTheWorkAndTheErrorsOfItsOrdinaryForm(long seed) {
    Random random = new Random(seed);
    RequestGenerator generator = new RequestGenerator(random);
    catalog = seed % 2 == 0 ? Catalog.EMPTY : Catalog.EMPTY.withFeedId(1);
    List<Request.OneShot> requests = new ArrayList<>();
    int templatedCount = 0;
    int boundCount = 0;
    for (int index = 0; index < REQUEST_COUNT; index++) {
      if (index % 100 == 0) {
        changeSchemas(generator);
      }
      requests.add(
          new Request.OneShot(
              "id-" + index,
              generator.createOperations(catalog),
              index,
              generator.choose(List.of(Priority.values()))));
      // An earlier request meets the views of its template again, under other schemas.
      Request.OneShot request =
          random.nextBoolean() ? requests.getLast() : generator.choose(requests);
      TemplateEncoder.Encoding encoding = TemplateEncoder.tryEncode(request, false);
      if (encoding != null) {
        byte[] ordinary = RequestWire.encode(request);
        assertThat(encoding.template().expand(encoding.request())).isEqualTo(ordinary);
        String binding = describeBinding(ordinary, null);
        assertThat(describeBinding(encoding.request(), encoding.template())).isEqualTo(binding);
        templatedCount++;
        boundCount += binding.startsWith("work") ? 1 : 0;
      }
    }
    assertThat(boundCount).isBetween(REQUEST_COUNT / 20, templatedCount - REQUEST_COUNT / 20);
  }

  private void changeSchemas(RequestGenerator generator) {
    if (!catalog.tables().isEmpty()) {
      applyIfValid(generator.createSchemaChange(catalog));
    }
    while (catalog.tables().size() < 3 || catalog.collections().size() < 2) {
      generator.createMissingStores(catalog).forEach(this::applyIfValid);
    }
  }

  private void applyIfValid(SchemaChange change) {
    try {
      catalog = catalog.apply(change);
    } catch (TwofoldException _) {
      // The generator also makes changes that the catalog refuses.
    }
  }

  private String describeBinding(byte[] request, RequestTemplate template) {
    try {
      RequestView view = RequestView.open(request, template);
      byte[] work = codec.bind(view, catalog, VersionRange.OF_BUILD.max()).toBytes();
      return "work %s %s %d %s"
          .formatted(HexFormat.of().formatHex(work), view.id(), view.timeoutMs(), view.priority());
    } catch (TwofoldException e) {
      return e.getError().toString();
    }
  }
}
