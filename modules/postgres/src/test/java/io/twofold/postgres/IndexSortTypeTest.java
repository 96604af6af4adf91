package io.twofold.postgres;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twofold.model.ClusterChange;
import io.twofold.model.ErrorCode;
import io.twofold.model.Limits;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Request;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TwofoldException;
import io.twofold.model.Value;
import io.twofold.runtime.Feature;
import io.twofold.simulation.CrashMode;
import io.twofold.simulator.Host;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** R117: an index orders a type that is held as text as PostgreSQL orders its values. */
class IndexSortTypeTest extends AttachedCluster {
  private static final int VERSION = Feature.INDEX_SORT_TYPES.getVersion();
  private static final Map<String, Value> OWNER = Map.of("owner", Value.of("x"));

  private static final List<String> STATE_COLUMNS = List.of("owner", "state");

  /** With the framing of both values and a total of five characters, it has the limit's size. */
  private static final String LONG_OWNER = "y".repeat(Limits.MAX_INDEXED_BYTES - 11);

  private static final String BILLS =
      """
      CREATE TYPE state AS ENUM ('open', 'paid', 'closed');
      CREATE TABLE t (id int PRIMARY KEY, owner text, total numeric(20, 2), rate numeric, state state);
      INSERT INTO t VALUES (1, 'x', 10, 9.00, 'paid'), (2, 'x', 9, 9, 'open'), (3, 'x', -1, 9.0, 'closed'),
        (4, 'x', -20, 10, NULL), (5, '%s', -1.25, NULL, NULL)
      """
          .formatted(LONG_OWNER);

  @Test
  void lookupsHaveTheOrderOfPostgres() {
    Map<String, String> valuesByType =
        Map.of(
            "numeric",
            "0,0.00,-0.5,-0.51,-0.05,0.05,0.5,0.51,-1,-1.0,-1.5,-9,-10,-10.01,9,9.00,9.0,10,99.9,100,"
                + "1e9,1e10,-1e9,-1e10,1e100,-1e100,1e-100,-1e-100,NaN,Infinity,-Infinity",
            "oid",
            "0,9,10,4294967295",
            "interval",
            "0,1 day,24:00,9 days,10 days,1 mon,31 days,-1 day,-00:00:00.5,00:00:00.5,1 year -1 day,100:00",
            "inet",
            "9.0.0.0,10.0.0.0,10.0.0.0/8,10.1.0.0/8,10.0.0.1/24,10.0.0.0/7,200.0.0.1/0,0.0.0.0,::,::1,"
                + "::ffff:1.2.3.4,::ffff:1.2.3.4/100,::1.2.3.4,fe80::/64,fe80::1,2::,10::",
            "cidr",
            "9.0.0.0/8,10.0.0.0/8,10.0.0.0/16,10.0.0.0/7,::/0,2::/16,10::/16");
    startCluster("SELECT 1");
    valuesByType.forEach((type, values) -> runSql(url, formatTable(type, values)));
    attachAll();

    for (String type : valuesByType.keySet()) {
      String table = "of_" + type;
      cluster.changeSchema(new SchemaChange.AddIndex(table, "by_owner", List.of("owner", "value")));
      List<Long> expectedIds =
          runSql(url, "SELECT id FROM %s ORDER BY value NULLS FIRST, id".formatted(table)).stream()
              .map(Long::valueOf)
              .toList();

      assertThat(listIds(table, "by_owner", OWNER, false)).as(type).isEqualTo(expectedIds);
      assertThat(listIds(table, "by_owner", OWNER, true))
          .as(type)
          .isEqualTo(expectedIds.reversed());
    }
  }

  @Test
  void enumHasTheOrderOfItsLabelsAfterEachOfTheirChanges() {
    attachTables(BILLS);
    cluster.changeSchema(SchemaChange.AddIndex.ofUnique("t", "by_state", STATE_COLUMNS));
    assertThat(listIds("t", "by_state", OWNER, false)).containsExactly(4L, 2L, 1L, 3L);

    runSql(
        url,
        "ALTER TYPE state ADD VALUE 'sent' BEFORE 'paid'; ALTER TYPE state RENAME VALUE 'open' TO 'new'");
    cluster.world.runFor(1_000);
    cluster.waitForChange(new SchemaChange.AttachTable("t"));

    cluster.commit(createState(6, "sent"));
    assertThat(listIds("t", "by_state", OWNER, false)).containsExactly(4L, 2L, 6L, 1L, 3L);
    assertThat(
            listIds(
                "t", "by_state", Map.of("owner", Value.of("x"), "state", Value.of("new")), false))
        .containsExactly(2L);
    assertFails(createState(7, "new"), ErrorCode.ALREADY_EXISTS, "by_state");
  }

  @Test
  void noLookupHasTheOrderOfTheLabelsFromBeforeAnAcceptance() {
    attachTables(BILLS);
    cluster.changeSchema(new SchemaChange.AddIndex("t", "by_state", STATE_COLUMNS));
    cluster.world.runFor(2_000);
    runSql(url, "ALTER TYPE state RENAME VALUE 'open' TO 'new'");
    cluster.world.runFor(2_000);
    long endUs = cluster.world.nowUs() + 2_000_000;
    cluster.resultMapper =
        (method, result) -> {
          if (method.equals("readColumns") && cluster.world.nowUs() < endUs) {
            throw TwofoldException.unavailable("the connection was reset");
          }
          return result;
        };
    Operation lookup =
        new Operation.RowScan("t", OWNER, Map.of(), Map.of(), 0, null).withIndex("by_state");

    List<Result> results = new ArrayList<>();
    while (cluster.world.nowUs() < endUs + 2_000_000) {
      var _ = cluster.getService().changeSchema(new SchemaChange.AttachTable("t"));
      cluster.world.runFor(300);
      results.addAll(cluster.execute(List.of(lookup)).results());
    }

    assertThat(results)
        .isNotEmpty()
        .map(result -> ((Result.Rows) result).rows().stream().map(row -> row.get("id")).toList())
        .containsOnly(List.of(Value.of(4), Value.of(2), Value.of(1), Value.of(3)));
  }

  @Test
  void indexIsNotAddedWhileItsLabelsCannotBeRead() {
    attachTables(BILLS);
    runSql(url, "ALTER TYPE state RENAME VALUE 'open' TO 'new'");
    cluster.world.runFor(2_000);
    long endUs = cluster.world.nowUs() + 4_000_000;
    cluster.resultMapper =
        (method, result) -> {
          if (method.equals("readColumns") && cluster.world.nowUs() < endUs) {
            throw TwofoldException.unavailable("the connection was reset");
          }
          return result;
        };
    cluster.waitForChange(new SchemaChange.AttachTable("t"));
    Operation lookup =
        new Operation.RowScan("t", OWNER, Map.of(), Map.of(), 0, null).withIndex("by_state");

    List<Result> results = new ArrayList<>();
    while (cluster.world.nowUs() < endUs + 2_000_000) {
      var _ =
          cluster
              .getService()
              .changeSchema(new SchemaChange.AddIndex("t", "by_state", STATE_COLUMNS));
      cluster.world.runFor(300);
      results.addAll(cluster.execute(List.of(lookup)).results());
    }

    assertThat(results)
        .isNotEmpty()
        .map(result -> ((Result.Rows) result).rows().stream().map(row -> row.get("id")).toList())
        .containsOnly(List.of(Value.of(4), Value.of(2), Value.of(1), Value.of(3)));
  }

  @Test
  void refusalNamesBothNamesOfARenamedType() {
    attachTables(BILLS);
    runSql(url, "ALTER TYPE state RENAME TO phase");
    cluster.world.runFor(2_000);

    assertThatThrownBy(() -> cluster.waitForChange(new SchemaChange.AttachTable("t")))
        .hasMessageContaining("column state has the type public.phase in place of public.state");

    runSql(url, "ALTER TYPE phase RENAME TO state");
    cluster.world.runFor(3_000);
    cluster.commit(createState(6, "paid"));

    cluster.changeSchema(new SchemaChange.DetachTable("t"));
    runSql(url, "ALTER TYPE state RENAME TO phase");
    attachAll();
    cluster.commit(createState(7, "paid"));
  }

  @Test
  void labelThatIsRenamedBackWithoutAnAcceptanceKeepsItsOrder() {
    attachTables(BILLS);
    cluster.changeSchema(new SchemaChange.AddIndex("t", "by_state", STATE_COLUMNS));
    runSql(url, "ALTER TYPE state RENAME VALUE 'open' TO 'new'");
    cluster.restartNodes();
    cluster.world.runFor(3_000);

    runSql(url, "ALTER TYPE state RENAME VALUE 'new' TO 'open'");
    cluster.world.runFor(5_000);

    assertThat(listIds("t", "by_state", OWNER, false)).containsExactly(4L, 2L, 1L, 3L);
  }

  @Test
  void resentLookupWithACursorFromBeforeTheFinalizationSaysThatItOmitsItsResults() {
    attachUnderEarlierVersion();
    Result.Rows firstPage = (Result.Rows) cluster.commit(createPageLookup(null));
    Request request =
        new Request.OneShot(
            "second-page",
            List.of(createPageLookup(firstPage.cursor()), createBill(6, "z", "1")),
            5_000);
    assertThat(cluster.submit(request).results()).hasSize(2);
    restartHosts(VERSION);
    cluster.cluster.waitFor(
        "the upgrade ends", cluster.getService().changeCluster(new ClusterChange.Finalize()));
    cluster.world.runFor(3_000);

    Reply resend = cluster.submit(request);

    assertThat(resend.status()).as("%s", resend).isEqualTo(Status.COMMITTED);
    assertThat(resend.duplicate()).isTrue();
    assertThat(resend.resultsOmitted()).isTrue();
    assertFails(createPageLookup(firstPage.cursor()), ErrorCode.MALFORMED, "cursor");
  }

  @Test
  void restoredEnumKeepsItsOrder(@TempDir Path directory) throws IOException {
    attachTables(BILLS);
    restoreBackup(directory);

    cluster.changeSchema(new SchemaChange.AddIndex("t", "by_state", STATE_COLUMNS));
    cluster.commit(createState(6, "another"));

    assertThat(listIds("t", "by_state", OWNER, false)).containsExactly(4L, 2L, 1L, 3L, 6L);
  }

  @Test
  void finalizationOrdersALaterJsonbByItsValue() {
    startCluster(
        """
        CREATE TABLE t (id int PRIMARY KEY, owner text, size jsonb, pages xml[]);
        INSERT INTO t VALUES (1, 'x', '9', ARRAY['<?xml version="1.0"?><a/>'::xml]), (2, 'x', '10', NULL)
        """);
    int version = Feature.FURTHER_SORT_TYPES.getVersion();
    restartHosts(version - 1);
    attachAll();
    cluster.changeSchema(new SchemaChange.AddIndex("t", "by_owner", List.of("owner", "size")));
    cluster.changeSchema(new SchemaChange.AddIndex("t", "by_pages", List.of("pages")));
    assertThat(listIds("t", "by_owner", OWNER, false)).containsExactly(2L, 1L);

    restartHosts(version);
    assertThat(readRow("t", 1).get("pages")).as("is now cached").isEqualTo(Value.of("{<a/>}"));
    cluster.cluster.waitFor(
        "the upgrade ends", cluster.getService().changeCluster(new ClusterChange.Finalize()));
    cluster.world.runFor(3_000);

    assertThat(listIds("t", "by_owner", OWNER, false)).containsExactly(1L, 2L);
    Value pages = readRow("t", 1).get("pages");
    assertThat(pages.asString()).contains("<?xml");
    assertThat(listIds("t", "by_pages", Map.of("pages", pages), false)).containsExactly(1L);
  }

  @Test
  void cachedXmlArrayMatchesItsIndexAfterTheAdditionAndTheFinalization() {
    startCluster(
        """
        CREATE TABLE t (id int PRIMARY KEY, pages xml[]);
        INSERT INTO t VALUES (1, ARRAY['<?xml version="1.0"?><a/>'::xml])
        """);
    int version = Feature.FURTHER_SORT_TYPES.getVersion();
    restartHosts(version - 1);
    attachAll();
    restartHosts(version);
    assertThat(readRow("t", 1).get("pages").asString()).contains("<?xml");

    cluster.changeSchema(new SchemaChange.AddIndex("t", "by_pages", List.of("pages")));
    Value formerPages = readRow("t", 1).get("pages");
    List<Long> formerIds = listIds("t", "by_pages", Map.of("pages", formerPages), false);
    cluster.cluster.waitFor(
        "the upgrade ends", cluster.getService().changeCluster(new ClusterChange.Finalize()));
    cluster.world.runFor(3_000);

    assertThat(formerIds).containsExactly(1L);
    Value pages = readRow("t", 1).get("pages");
    assertThat(pages.asString()).contains("<?xml");
    assertThat(listIds("t", "by_pages", Map.of("pages", pages), false)).containsExactly(1L);
  }

  @Test
  void lookupIsRefusedIfNoSortKeyOrdersALaterColumn() {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, owner text, rank int, hosts inet[]); INSERT INTO t VALUES (1, 'x', 1, '{::1}')");
    cluster.changeSchema(
        new SchemaChange.AddIndex("t", "by_owner", List.of("owner", "rank", "hosts")));
    Map<String, Value> from = Map.of("rank", Value.NULL, "hosts", Value.NULL);

    assertFails(createPageLookup(null), ErrorCode.TYPE_MISMATCH, "column hosts", "null in from");
    Result result =
        cluster.commit(
            new Operation.RowScan("t", OWNER, from, Map.of(), 2, null).withIndex("by_owner"));
    assertThat(((Result.Rows) result).rows()).hasSize(1);
  }

  @Test
  void lookupOrdersALaterArrayByItsValue() {
    attachTables(
        "CREATE TABLE t (id int PRIMARY KEY, owner text, sizes int[]); INSERT INTO t VALUES (1, 'x', '{9}'), (2, 'x', '{10}')");
    cluster.changeSchema(new SchemaChange.AddIndex("t", "by_owner", List.of("owner", "sizes")));

    List<Long> ids = listIds("t", "by_owner", OWNER, false);

    assertAll(() -> assertThat(ids).containsExactly(1L, 2L));
  }

  @Test
  void finalizationRebuildsTheIndexesOfTheEarlierVersion() {
    attachUnderEarlierVersion();
    assertThat(listIds("t", "by_rate", toRate("9"), false)).containsExactlyInAnyOrder(1L, 2L, 3L);
    assertFails(createBill(6, "x", "9"), ErrorCode.ALREADY_EXISTS, "by_owner");
    restartHosts(VERSION);
    cluster.commit(createBill(6, "x", "100"));
    String handle = cluster.submit(new Request.Begin("open", 60_000, null)).handle();
    Reply step =
        cluster.submit(new Request.Execute(handle, 1, List.of(createBill(7, "x", "9.0")), 5_000));
    assertThat(step.error()).isNull();

    cluster.cluster.waitFor(
        "the upgrade ends", cluster.getService().changeCluster(new ClusterChange.Finalize()));
    Reply commit = cluster.submit(new Request.Commit(handle, 2, List.of(), 5_000));
    cluster.world.runFor(3_000);

    assertThat(commit.status()).isIn(Status.RETRY, Status.ABORTED);
    cluster.commit(new Operation.RowDelete("t", createKey(6)));
    assertOrderedByValue();
    assertThat(listIds("t", "by_state", OWNER, false)).containsExactly(4L, 2L, 1L, 3L);
  }

  @Test
  void finalizationKeepsTheEntriesAndTheEqualityOfLargeArrays(@TempDir Path directory)
      throws IOException {
    // With the framing of the values and the owner, each array has the limit's size.
    String sizes = "{" + "1,".repeat(507) + "9}";
    String laterSizes = "{" + "1,".repeat(506) + "100}";
    startCluster(
        "CREATE TABLE t (id int PRIMARY KEY, owner text, sizes int[]); INSERT INTO t VALUES (1, 'x', '%s'), (2, 'x', '%s'), (3, 'x', '{10}'), (4, 'x', '{9}')"
            .formatted(sizes, laterSizes));
    restartHosts(VERSION - 1);
    attachAll();
    cluster.changeSchema(
        SchemaChange.AddIndex.ofUnique("t", "by_owner", List.of("owner", "sizes")));
    assertFails(createSizes(5, sizes.replace("9", "10")), ErrorCode.TOO_LARGE, "by_owner");
    restartHosts(VERSION);

    cluster.cluster.waitFor(
        "the upgrade ends", cluster.getService().changeCluster(new ClusterChange.Finalize()));
    cluster.world.runFor(3_000);

    Runnable assertIndex =
        () -> {
          assertThat(listIds("t", "by_owner", OWNER, false)).containsExactly(1L, 2L, 4L, 3L);
          assertThat(listIds("t", "by_owner", OWNER, true)).containsExactly(3L, 4L, 2L, 1L);
          assertThat(
                  listIds(
                      "t",
                      "by_owner",
                      Map.of("owner", Value.of("x"), "sizes", Value.of(sizes)),
                      false))
              .containsExactly(1L);
          assertFails(createSizes(5, sizes), ErrorCode.ALREADY_EXISTS, "by_owner");
          assertFails(createSizes(5, sizes.replace("9", "10")), ErrorCode.TOO_LARGE, "by_owner");
        };
    assertIndex.run();
    restoreBackup(directory);
    assertIndex.run();
  }

  @Test
  void arrayOfAnEnumHasTheOrderOfItsChangedLabels() {
    attachTables(
        "CREATE TYPE state AS ENUM ('open', 'closed'); CREATE TABLE t (id int PRIMARY KEY, owner text, state state[]); INSERT INTO t VALUES (1, 'x', '{closed}'), (2, 'x', '{open}')");
    cluster.changeSchema(new SchemaChange.AddIndex("t", "by_state", STATE_COLUMNS));

    runSql(url, "ALTER TYPE state ADD VALUE 'sent' BEFORE 'closed'");
    cluster.world.runFor(1_000);
    cluster.waitForChange(new SchemaChange.AttachTable("t"));
    cluster.commit(createState(3, "{sent}"));
    // Waits for the rebuild, during which lookups get RETRY.
    cluster.waitForChange(new SchemaChange.AddIndex("t", "by_state", STATE_COLUMNS));

    assertThat(listIds("t", "by_state", OWNER, false)).containsExactly(2L, 3L, 1L);
  }

  @Test
  void lookupOfANumberBeforeAnotherColumnIsRefusedUnderTheEarlierVersion() {
    attachUnderEarlierVersion();
    cluster.changeSchema(new SchemaChange.AddIndex("t", "by_both", List.of("rate", "owner")));

    for (Map<String, Value> from : List.of(OWNER, Map.<String, Value>of())) {
      assertFails(
          new Operation.RowScan("t", toRate("9"), from, Map.of(), 3, null).withIndex("by_both"),
          ErrorCode.TYPE_MISMATCH,
          "an index that ends with it");
    }
  }

  @Test
  void restoreOrdersTheIndexesOfAnEarlierBackup(@TempDir Path directory) throws IOException {
    attachUnderEarlierVersion();

    restoreBackup(directory);

    assertOrderedByValue();
  }

  private void restoreBackup(Path directory) throws IOException {
    try (RowCluster source = cluster) {
      cluster = RowCluster.createSimulated(2, 0);
      cluster.restore(source.takeBackup(directory, () -> {}));
    }
    cluster.world.runFor(2_000);
  }

  @Test
  void finalizationRecordsNoInetDefaultThatLacksItsNetmask() {
    startCluster(
        "CREATE TABLE t (id int PRIMARY KEY, address inet DEFAULT '0.0.0.0', details jsonb DEFAULT '1')");
    restartHosts(VERSION - 1);
    attachAll();
    restartHosts(VERSION);
    cluster.cluster.waitFor(
        "the upgrade ends", cluster.getService().changeCluster(new ClusterChange.Finalize()));
    cluster.world.runFor(3_000);

    assertThat(
            cluster
                .waitForChange(new SchemaChange.AttachTable("t"))
                .getTable("t")
                .schema()
                .columns())
        .map(column -> column.defaultValue())
        .containsExactly(null, null, Value.of("1"));
  }

  private void attachUnderEarlierVersion() {
    startCluster(BILLS);
    restartHosts(VERSION - 1);
    attachAll();
    cluster.changeSchema(
        SchemaChange.AddIndex.ofUnique("t", "by_owner", List.of("owner", "total")));
    cluster.changeSchema(new SchemaChange.AddIndex("t", "by_rate", List.of("rate")));
    cluster.changeSchema(new SchemaChange.AddIndex("t", "by_state", STATE_COLUMNS));
  }

  private void restartHosts(int version) {
    for (Host host : cluster.cluster.hosts()) {
      host.machine().installRelease(version);
      host.machine().restart(CrashMode.PROCESS_KILL);
    }
    cluster.cluster.waitUntilHealthy();
    cluster.world.runFor(3_000);
  }

  private void assertOrderedByValue() {
    assertThat(listIds("t", "by_owner", OWNER, false)).containsExactly(4L, 3L, 2L, 1L);
    assertThat(listIds("t", "by_rate", toRate("9.0"), false)).containsExactly(1L, 2L, 3L);
    assertThat(listIds("t", "by_owner", Map.of("owner", Value.of(LONG_OWNER)), false))
        .containsExactly(5L);
    assertFails(createBill(8, "x", "9.0"), ErrorCode.ALREADY_EXISTS, "by_owner", "total=\"9\"");
    assertFails(createBill(8, LONG_OWNER, "-10.25"), ErrorCode.TOO_LARGE, "by_owner");
  }

  /** Has a null, and each of the comma-separated {@code values} under a random id. */
  private static String formatTable(String type, String values) {
    List<String> texts = new ArrayList<>(List.of(values.split(",")));
    Collections.shuffle(texts, new Random(1));
    return """
        CREATE TABLE of_%1$s (id int PRIMARY KEY, owner text, value %1$s);
        INSERT INTO of_%1$s VALUES (99, 'x', NULL), %2$s
        """
        .formatted(
            type,
            IntStream.range(0, texts.size())
                .mapToObj(id -> "(%d, 'x', '%s')".formatted(id, texts.get(id)))
                .collect(joining(", ")));
  }

  private static Operation createBill(int id, String owner, String total) {
    return new Operation.RowPut(
        "t", createKey(id), Map.of("owner", Value.of(owner), "total", Value.of(total)));
  }

  private static Operation createPageLookup(@Nullable String cursor) {
    return new Operation.RowScan("t", OWNER, Map.of(), Map.of(), 2, cursor).withIndex("by_owner");
  }

  private static Operation createSizes(int id, String sizes) {
    return new Operation.RowPut(
        "t", createKey(id), Map.of("owner", Value.of("x"), "sizes", Value.of(sizes)));
  }

  private static Operation createState(int id, String state) {
    return new Operation.RowPut(
        "t", createKey(id), Map.of("owner", Value.of("x"), "state", Value.of(state)));
  }

  private static Map<String, Value> toRate(String text) {
    return Map.of("rate", Value.of(text));
  }

  private List<Long> listIds(String table, String index, Map<String, Value> key, boolean reverse) {
    List<Long> ids = new ArrayList<>();
    String cursor = null;
    do {
      Result.Rows page =
          (Result.Rows)
              cluster.commit(
                  new Operation.RowScan(table, key, Map.of(), Map.of(), 3, cursor, reverse)
                      .withIndex(index));
      page.rows().forEach(row -> ids.add(((Value.Int64) row.get("id")).value()));
      cursor = page.cursor();
    } while (cursor != null);
    return ids;
  }
}
