package io.twofold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.twofold.backup.Backup;
import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.Operation;
import io.twofold.model.Reply;
import io.twofold.model.Result;
import io.twofold.model.SchemaChange;
import io.twofold.model.Status;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares each row store with one model: through Twofold, through pgJDBC and after a restore. */
class RandomEditsTest extends TestServer {
  private static final String TABLE = "edited";
  private static final int KEY_COUNT = 40;
  private static final int EDIT_COUNT = 600;
  private static final long DECIMAL_LIMIT = 1_000_000_000_000_000_000L;
  private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long END_DAY = LocalDate.of(10_000, 1, 1).toEpochDay();

  private final Map<Long, Map<String, Value>> expectedRows = new TreeMap<>();
  private Random random;
  private int scale;

  @ParameterizedTest
  @CsvSource({"1, true, true", "2, true, false", "3, false, true", "4, false, false"})
  void storeMatchesTheModel(
      long seed, boolean startsOnPostgres, boolean restoresToPostgres, @TempDir Path directory)
      throws IOException, SQLException {
    random = new Random(seed);
    scale = List.of(18, 2, 7, 0).get((int) seed - 1);
    Backup backup;
    String url = startsOnPostgres ? createDatabase() : null;
    try (RowCluster cluster = createCluster(seed, url)) {
      createTable(cluster);
      for (int index = 0; index < EDIT_COUNT; index++) {
        applyRandomEdit(cluster);
        if (index % 200 == 100) {
          checkRows(cluster, url);
        }
      }
      backup = cluster.takeBackup(directory, () -> {});
      checkRows(cluster, url);
    }
    String restoredUrl = restoresToPostgres ? createDatabase() : null;
    try (RowCluster restored = createCluster(seed, restoredUrl)) {
      restored.restore(backup);
      checkRows(restored, restoredUrl);
    }
  }

  private static RowCluster createCluster(long seed, String url) {
    return url == null
        ? RowCluster.createSimulated(seed, 0)
        : RowCluster.createOnPostgres(seed, url);
  }

  private void createTable(RowCluster cluster) {
    List<Column> columns = new ArrayList<>(List.of(Column.of("id", ColumnType.INT64)));
    for (ColumnType type : ColumnType.values()) {
      String name = type.getLabel();
      columns.add(
          (type == ColumnType.DECIMAL ? Column.ofDecimal(name, 18, scale) : Column.of(name, type))
              .withNullable());
    }
    cluster.changeSchema(
        new SchemaChange.CreateTable(new TableSchema(TABLE, List.of("id"), List.of(), columns)));
  }

  /** The model's row is null after a deletion, and unchanged after an edit that must abort. */
  private void applyRandomEdit(RowCluster cluster) {
    long id = random.nextInt(KEY_COUNT);
    Map<String, Value> key = Map.of("id", Value.of(id));
    Map<String, Value> oldRow = expectedRows.get(id);
    Map<String, Value> values = new HashMap<>();
    Map<String, Value> newRow = new HashMap<>(key);
    for (ColumnType type : ColumnType.values()) {
      newRow.put(type.getLabel(), Value.NULL);
      if (values.isEmpty() || random.nextInt(4) > 0) {
        values.put(type.getLabel(), random.nextInt(10) == 0 ? Value.NULL : drawValue(type));
      }
    }
    Operation edit;
    boolean commits = true;
    switch (random.nextInt(8)) {
      case 0 -> edit = new Operation.RowDelete(TABLE, key);
      case 1, 2 -> edit = new Operation.RowPut(TABLE, key, values);
      case 3 -> {
        edit = new Operation.RowInsert(TABLE, key, values);
        commits = oldRow == null;
      }
      case 4, 5 -> {
        edit = new Operation.RowUpdate(TABLE, key, values);
        commits = oldRow != null;
        newRow.putAll(commits ? oldRow : Map.of());
      }
      default -> {
        ColumnType type = random.nextBoolean() ? ColumnType.INT64 : ColumnType.DECIMAL;
        Value delta = drawValue(type);
        edit = new Operation.RowAdd(TABLE, key, Map.of(type.getLabel(), delta));
        Value sum = oldRow == null ? null : addValues(oldRow.get(type.getLabel()), delta);
        commits = sum != null;
        newRow.putAll(commits ? oldRow : Map.of());
        values = commits ? Map.of(type.getLabel(), sum) : Map.of();
      }
    }
    newRow.putAll(values);

    Reply reply = cluster.execute(List.of(edit));
    assertThat(reply.status())
        .as("%s on %s: %s", edit, oldRow, reply)
        .isEqualTo(commits ? Status.COMMITTED : Status.ABORTED);
    if (commits) {
      expectedRows.compute(id, (_, _) -> edit instanceof Operation.RowDelete ? null : newRow);
    }
    Map<String, Value> expected = expectedRows.get(id);
    assertThat(cluster.commit(new Operation.RowGet(TABLE, key, false)))
        .isEqualTo(expected == null ? Result.NONE : new Result.Row(expected));
  }

  /** Returns null if the operand is null or the sum is outside its type. */
  private static Value addValues(Value operand, Value delta) {
    if (operand instanceof Value.Decimal(BigDecimal number)) {
      BigDecimal sum = number.add(((Value.Decimal) delta).value());
      return sum.precision() <= 18 ? Value.of(sum) : null;
    }
    if (operand instanceof Value.Int64(long number)) {
      BigDecimal sum = BigDecimal.valueOf(number).add(BigDecimal.valueOf(delta.asLong()));
      return sum.toBigInteger().bitLength() < Long.SIZE ? Value.of(sum.longValueExact()) : null;
    }
    return null;
  }

  private Value drawValue(ColumnType type) {
    int shift = random.nextBoolean() ? 0 : random.nextInt(Long.SIZE);
    long day = random.nextLong(FIRST_DAY, END_DAY);
    int length = random.nextInt(random.nextInt(10) == 0 ? 10_000 : 12);
    return switch (type) {
      case INT64 -> Value.of(random.nextLong() >> shift);
      case FLOAT64 -> {
        double number = Double.longBitsToDouble(random.nextLong() >>> shift);
        yield Value.of(
            Double.isFinite(number) ? Math.copySign(number, random.nextGaussian()) : -0.0);
      }
      case DECIMAL ->
          Value.of(
              BigDecimal.valueOf(
                  random.nextLong(1 - DECIMAL_LIMIT, DECIMAL_LIMIT) >> shift, scale));
      case STRING -> {
        int[] codePoints =
            random
                .ints(length, 1, shift == 0 ? 128 : Character.MAX_CODE_POINT + 1)
                .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
                .toArray();
        yield Value.of(new String(codePoints, 0, codePoints.length));
      }
      case BYTES -> {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        yield Value.of(bytes);
      }
      case BOOL -> Value.of(random.nextBoolean());
      case DATE -> Value.of(LocalDate.ofEpochDay(day));
      case TIMESTAMP ->
          Value.of(
              Instant.ofEpochSecond(
                  day * 86_400 + random.nextInt(86_400), 1_000L * random.nextInt(1_000_000)));
      case UUID -> Value.of(new UUID(random.nextLong(), random.nextLong()));
    };
  }

  private void checkRows(RowCluster cluster, String url) throws SQLException {
    assertThat(cluster.scanTable(TABLE)).containsExactlyElementsOf(expectedRows.values());
    cluster.waitUntilFlushed();
    cluster.restartNodes();
    assertThat(cluster.scanTable(TABLE)).containsExactlyElementsOf(expectedRows.values());
    if (url != null) {
      assertThat(readWithDriver(url)).containsExactlyElementsOf(expectedRows.values());
    }
  }

  private static List<Map<String, Value>> readWithDriver(String url) throws SQLException {
    List<Map<String, Value>> rows = new ArrayList<>();
    try (Connection connection = new PostgresUrl(url).openConnection();
        ResultSet result =
            connection.createStatement().executeQuery("SELECT * FROM " + TABLE + " ORDER BY id")) {
      while (result.next()) {
        Map<String, Value> row = new HashMap<>(Map.of("id", Value.of(result.getLong("id"))));
        for (ColumnType type : ColumnType.values()) {
          String name = type.getLabel();
          row.put(name, result.getString(name) == null ? Value.NULL : readValue(result, type));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private static Value readValue(ResultSet result, ColumnType type) throws SQLException {
    String name = type.getLabel();
    return switch (type) {
      case INT64 -> Value.of(result.getLong(name));
      case FLOAT64 -> Value.of(result.getDouble(name));
      case DECIMAL -> Value.of(result.getBigDecimal(name));
      case STRING -> Value.of(result.getString(name));
      case BYTES -> Value.of(result.getBytes(name));
      case BOOL -> Value.of(result.getBoolean(name));
      case DATE -> Value.of(result.getObject(name, LocalDate.class));
      case TIMESTAMP -> Value.of(result.getObject(name, OffsetDateTime.class).toInstant());
      case UUID -> Value.of(result.getObject(name, UUID.class));
    };
  }
}
