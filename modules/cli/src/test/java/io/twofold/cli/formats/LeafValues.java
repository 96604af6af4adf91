package io.twofold.cli.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twofold.model.Column;
import io.twofold.model.ColumnType;
import io.twofold.model.ShardCounts;
import io.twofold.model.ShardMap;
import io.twofold.model.TableSchema;
import io.twofold.model.Value;
import io.twofold.runtime.ByteKey;
import io.twofold.runtime.ByteSlice;
import io.twofold.runtime.Message;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Values of primitive types, and of types with invariants. A change here invalidates released
 * samples.
 */
final class LeafValues {
  private static final Map<Class<?>, Function<Random, Object>> FACTORIES = new HashMap<>();

  static {
    FACTORIES.put(Boolean.class, Random::nextBoolean);
    FACTORIES.put(Byte.class, random -> (byte) random.nextInt(128));
    FACTORIES.put(Integer.class, random -> random.nextInt(300));
    FACTORIES.put(Long.class, random -> (long) random.nextInt(100_000));
    FACTORIES.put(Double.class, Random::nextDouble);
    FACTORIES.put(String.class, random -> "s" + random.nextInt(100));
    FACTORIES.put(byte[].class, LeafValues::createBytes);
    FACTORIES.put(int[].class, random -> new int[] {random.nextInt(300)});
    FACTORIES.put(long[].class, random -> new long[] {random.nextInt(100_000)});
    FACTORIES.put(Instant.class, random -> Instant.ofEpochMilli(random.nextInt(1 << 30)));
    FACTORIES.put(Duration.class, random -> Duration.ofHours(1 + random.nextInt(100)));
    FACTORIES.put(LocalDate.class, random -> LocalDate.ofEpochDay(random.nextInt(20_000)));
    FACTORIES.put(BigDecimal.class, random -> BigDecimal.valueOf(random.nextInt(), 2));
    FACTORIES.put(UUID.class, random -> new UUID(random.nextLong(), random.nextLong()));
    FACTORIES.put(BitSet.class, random -> BitSet.valueOf(createBytes(random)));
    FACTORIES.put(
        InetSocketAddress.class,
        random -> InetSocketAddress.createUnresolved("host", random.nextInt(65_536)));
    FACTORIES.put(ByteSlice.class, random -> ByteSlice.of(createBytes(random)));
    FACTORIES.put(ByteKey.class, random -> new ByteKey(createBytes(random)));
    FACTORIES.put(Message.class, _ -> (Message) writer -> writer.writeString("body"));
    FACTORIES.put(Value.Null.class, _ -> Value.NULL);
    FACTORIES.put(ShardMap.class, _ -> ShardMap.createFounding(new ShardCounts(1, 2, 3)));
    FACTORIES.put(Column.class, _ -> createBoundedColumn());
    FACTORIES.put(
        TableSchema.class,
        _ ->
            new TableSchema(
                "table",
                List.of("id"),
                List.of("day"),
                List.of(
                    Column.of("id", ColumnType.UUID),
                    Column.of("day", ColumnType.DATE),
                    Column.ofDecimal("price", 9, 2),
                    createBoundedColumn())));
  }

  private LeafValues() {}

  static @Nullable Object findValue(Class<?> type, Random random) {
    Function<Random, Object> factory =
        FACTORIES.get(MethodType.methodType(type).wrap().returnType());
    return factory == null ? null : factory.apply(random);
  }

  /** Returns bytes that are also valid UTF-8 and JSON. */
  private static byte[] createBytes(Random random) {
    return Integer.toString(100 + random.nextInt(900)).getBytes(UTF_8);
  }

  private static Column createBoundedColumn() {
    return new Column(
        "count",
        ColumnType.INT64,
        false,
        new Value.Int64(2),
        new Value.Int64(-1),
        new Value.Int64(300));
  }
}
