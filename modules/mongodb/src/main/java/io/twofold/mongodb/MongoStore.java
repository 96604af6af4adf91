package io.twofold.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.mongodb.MongoException;
import io.twofold.document.external.CollectionAttachment;
import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.external.DocumentDatabases;
import io.twofold.document.json.Edit;
import io.twofold.document.json.EditException;
import io.twofold.document.json.JsonValidator;
import io.twofold.document.json.ValueMapping;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.KeyType;
import io.twofold.model.Role;
import io.twofold.model.SchemaChange;
import io.twofold.model.ShardId;
import io.twofold.model.ShardMap;
import io.twofold.model.TransactionError;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.bson.BsonMapping;
import io.twofold.replication.external.NodeLease;
import io.twofold.runtime.ByteWriter;
import io.twofold.runtime.MemoryPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's connections to its cluster's MongoDB databases. Shard i is in database i mod n. */
public final class MongoStore implements DocumentDatabases {
  /**
   * The cluster that the databases belong to.
   *
   * @param foundingId called only once the cluster serves
   */
  public record Owner(String clusterId, Supplier<String> foundingId, ShardMap shardMap) {}

  private volatile Supplier<ShardMap> shardMapSource;
  private final List<ManagedDatabase> databases = new ArrayList<>();

  /** Each shard has only a few calls at a time, which bounds the number of threads. */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("mongodb-", 0).daemon().factory());

  /** Connects lazily. Throws {@link IllegalArgumentException} if a URL is invalid. */
  public MongoStore(List<String> urls, Owner owner, MemoryPlan memory) {
    this.shardMapSource = owner::shardMap;
    for (int serverIndex = 0; serverIndex < urls.size(); serverIndex++) {
      int index = serverIndex;
      Supplier<List<Integer>> shardIndexes =
          () -> shardMapSource.get().listShardIndexesOnServer(Role.DOCUMENT, index, urls.size());
      MongoConnection connection = MongoConnection.open(urls.get(serverIndex));
      databases.add(
          new ManagedDatabase(connection, owner, serverIndex, shardIndexes, memory, executor));
    }
  }

  /**
   * Throws {@link TwofoldException} unless a new cluster can use the database of {@code url}.
   *
   * @param isDisposable whether to drop the collections of the cluster with a given id, if that has
   *     used the database and has no {@link MongoLease}. Those that it has attached are handed
   *     back.
   * @return a line for each collection that was dropped or handed back
   */
  public static List<String> prepareDatabase(String url, Predicate<String> isDisposable) {
    List<String> actions = new ArrayList<>();
    try (MongoConnection connection = MongoConnection.open(url)) {
      runTask(
          connection,
          () -> {
            ManagedDatabase.requireSupported(connection);
            Registration previous = Registration.read(connection);
            if (previous == null) {
              return;
            }
            if (!isDisposable.test(previous.clusterId())) {
              throw ManagedDatabase.createOwnershipError(previous);
            }
            if (MongoLease.isHeld(connection, previous.clusterId())) {
              throw TwofoldException.invalid(
                  ErrorCode.ALREADY_EXISTS,
                  "it belongs to a trial that still runs (id %s); wait for its end, or name another database; if it was killed, run %s"
                      .formatted(
                          previous.clusterId(),
                          MongoLease.formatReleaseCommand(previous.clusterId())));
            }
            previous
                .collections()
                .forEach(collection -> actions.add(disposeCollection(connection, collection)));
            new DetachedCollections(connection).finishAllDetachments();
            Registration.getCollection(connection).drop();
          });
    }
    return actions;
  }

  private static String disposeCollection(
      MongoConnection connection, Registration.ManagedCollection collection) {
    String name = collection.name();
    if (new AttachmentMarkers(() -> Registration.getCollection(connection))
        .hasForeignOrigin(name, collection.uuid())) {
      new CollectionHandBack(connection, name, collection.id(), collection.uuid(), () -> true)
          .tryRunAllSteps();
      return "%s: handed back collection %s, which a trial had attached"
          .formatted(connection.name(), name);
    }
    new MongoCollections(connection, connection.database()).drop(collection);
    return "%s: dropped collection %s, which a trial had created"
        .formatted(connection.name(), name);
  }

  /** Throws {@link TwofoldException} unless a new cluster can restore {@code catalog} there. */
  public static void checkRestoreTarget(String url, Catalog catalog) {
    prepareDatabase(url, _ -> false);
    try (MongoConnection connection = MongoConnection.open(url)) {
      MongoCollections collections = new MongoCollections(connection, connection.database());
      runTask(connection, () -> catalog.collections().keySet().forEach(collections::requireUnused));
    }
  }

  /** Throws {@link EditException} unless MongoDB can store the compact text {@code json}. */
  public static void checkDocument(String json) {
    byte[] text = json.getBytes(UTF_8);
    byte[] stored = BsonMapping.INSTANCE.normalize(text);
    if (!Arrays.equals(stored, text)) {
      try {
        JsonValidator.validate(stored, 0, stored.length, 0, new ByteWriter(0));
      } catch (TwofoldException e) {
        throw new EditException(ErrorCode.TOO_LARGE, "in MongoDB's spelling, " + e.getMessage());
      }
    }
    MongoPatch.encode(List.of(new Edit.Replace(stored)), 0, null);
  }

  /** Makes every later use of a database require a lease, which joins {@code leases}. */
  public MongoStore registerLeases(NodeLease.Registry leases) {
    databases.forEach(database -> database.registerLease(leases));
    return this;
  }

  private ManagedDatabase getManagedDatabase(ShardId shard) {
    return databases.get(shardMapSource.get().getServerIndex(shard, databases.size()));
  }

  @Override
  public DocumentDatabase getDatabase(ShardId shard) {
    ManagedDatabase database = getManagedDatabase(shard);
    return new MongoShard(
        database,
        shard,
        shardMapSource.get(),
        UUID.randomUUID().getLeastSignificantBits(),
        database.createReadLimiter(),
        new AtomicReference<>(ForeignWriteLog.Report.EMPTY),
        executor,
        0);
  }

  @Override
  public ValueMapping getValueMapping() {
    return BsonMapping.INSTANCE;
  }

  @Override
  public void setShardMapSource(Supplier<ShardMap> source) {
    shardMapSource = source;
  }

  @Override
  public List<String> listWarnings() {
    return databases.stream()
        .flatMap(database -> database.getEvictionCheck().listWarnings().stream())
        .toList();
  }

  @Override
  public void setAcceptancePublisher(IntFunction<CompletableFuture<?>> publisher) {
    databases.forEach(database -> database.setAcceptancePublisher(publisher));
  }

  @Override
  public CompletableFuture<?> checkCatalog(Catalog current, Catalog next) {
    return runOnAll(database -> database.checkCatalog(current, next));
  }

  @Override
  public CompletableFuture<?> applyCatalog(Catalog catalog) {
    return runOnAll(database -> database.awaitCatalog(catalog));
  }

  @Override
  public CompletableFuture<CollectionAttachment> attachCollection(
      String name, @Nullable KeyType keyType, boolean mayAlter) {
    if (databases.size() > 1) {
      return CompletableFuture.failedFuture(
          TwofoldException.invalid(
              ErrorCode.MALFORMED,
              "a collection can be attached only with one MongoDB database, because its documents"
                  + " are not on their shards' servers; import it instead"));
    }
    CompletableFuture<CollectionAttachment> attachment = new CompletableFuture<>();
    return runOnAll(
            database -> {
              // The first call validates the name, and the second one the ownership.
              Catalog.EMPTY.apply(new SchemaChange.CreateCollection(name));
              attachment.complete(database.prepareAttachment(name, keyType, mayAlter));
            })
        .thenCompose(_ -> attachment);
  }

  @Override
  public CompletableFuture<?> finishDetachments(Catalog catalog) {
    return runOnAll(
        database -> {
          database.awaitCatalog(catalog);
          new DetachedCollections(database.getConnection()).finishDetachments(catalog);
        });
  }

  @Override
  public CompletableFuture<?> probeDatabase(ShardId shard) {
    MongoConnection connection = getManagedDatabase(shard).getConnection();
    return CompletableFuture.allOf()
        .thenRunAsync(
            () ->
                runTask(
                    connection,
                    Registration.getCollection(connection).find(Registration.FILTER)::first),
            executor);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    databases.forEach(database -> database.getConnection().close());
  }

  private CompletableFuture<?> runOnAll(Consumer<ManagedDatabase> task) {
    return CompletableFuture.allOf(
        databases.stream()
            .map(
                database ->
                    CompletableFuture.runAsync(
                        () ->
                            runTask(
                                database.getConnection(),
                                () -> {
                                  database.requireLease();
                                  task.accept(database);
                                }),
                        executor))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Runs a task, and names the database in its failure. */
  private static void runTask(MongoConnection connection, Runnable task) {
    String prefix = connection.name() + ": ";
    try {
      task.run();
    } catch (MongoException e) {
      connection.reconnectIfLoggedOut(e);
      throw TwofoldException.unavailable(prefix + connection.describeFailure(e));
    } catch (TwofoldException e) {
      throw new TwofoldException(
          e.getStatus(), new TransactionError(e.getError().code(), prefix + e.getMessage()));
    }
  }
}
