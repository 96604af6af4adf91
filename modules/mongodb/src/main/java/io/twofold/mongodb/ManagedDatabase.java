package io.twofold.mongodb;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.twofold.document.external.CollectionAttachment;
import io.twofold.document.store.CollectionDirectory;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.KeyType;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import io.twofold.replication.external.NodeLease;
import io.twofold.runtime.MemoryPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * One database of a cluster, whose collections follow the catalog. Any number of nodes may update
 * them at once: every step can be repeated, and a compare-and-set on the {@link Registration} ends
 * the update. Only a shard leader that has just raised its fence starts one (R33). Thread-safe.
 */
final class ManagedDatabase {
  /** The wire version of MongoDB 8.0, which added {@code bulkWrite}. */
  private static final int MIN_WIRE_VERSION = 25;

  private static final long NO_CATALOG = -1;
  private static final int NAMESPACE_NOT_FOUND = 26;
  private static final int NOT_SUPPORTED_ON_VIEW = 166;

  /** Commands that change nothing, but need the privileges to set and to bypass a validator. */
  private static final List<String> PRIVILEGE_PROBES =
      List.of(
          "{collMod: 'twofold.none'}",
          "{update: 'twofold.none', updates: [{q: {}, u: {}}], bypassDocumentValidation: true}");

  private static final long UPDATE_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CATALOG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long CATALOG_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record UpdateFailure(long catalogVersion, long timeNanos, String problem) {}

  private final MongoConnection connection;
  private final MongoStore.Owner owner;
  private final int serverIndex;
  private final Supplier<List<Integer>> shardIndexes;

  private final FencingTokens fences;
  private final AttachmentMarkers attachments;
  private final EvictionCheck evictionCheck;
  private final ForeignWriteLog foreignWriteLog;
  private final ForeignWriteDetector detector;
  private final Map<Integer, FlushSession> flushSessions = new ConcurrentHashMap<>();
  private final Map<Integer, IndexRestrictions> indexesByCollectionId = new ConcurrentHashMap<>();
  private final SharedReads sharedReads;
  private final Semaphore replyPermits;
  private final Semaphore slowReplyPermits;
  private final Map<Integer, ReadLimiter> slowReadLimiters = new ConcurrentHashMap<>();
  private final Executor executor;

  /** Whether a command may have changed a detached collection since the last repair began. */
  private final AtomicBoolean isRepairDue = new AtomicBoolean(true);

  private volatile CompletableFuture<?> lastRepair = CompletableFuture.allOf();

  /** A check holds batches of 16 MiB, outside every memory pool, so one runs at a time (R31). */
  private final Lock attachmentCheckLock = new ReentrantLock(true);

  /** The collections that are not attached, and that no verified registration has had yet. */
  private final Set<Integer> pendingCreatedIds = ConcurrentHashMap.newKeySet();

  private volatile long indexesCatalogVersion;
  private volatile @Nullable NodeLease lease;
  private volatile @Nullable Registration verified;
  private volatile Set<Integer> createdIds = Set.of();
  private volatile @Nullable UpdateFailure updateFailure;
  private volatile MongoCollections.Damage damage = MongoCollections.Damage.NONE;
  private volatile IntFunction<CompletableFuture<?>> acceptancePublisher =
      _ -> CompletableFuture.allOf();

  ManagedDatabase(
      MongoConnection connection,
      MongoStore.Owner owner,
      int serverIndex,
      Supplier<List<Integer>> shardIndexes,
      MemoryPlan memory,
      Executor executor) {
    this.executor = executor;
    this.sharedReads = new SharedReads(executor);
    this.replyPermits = ReadLimiter.createReplyPermits(memory);
    this.slowReplyPermits = ReadLimiter.createReplyPermits(memory);
    this.connection = connection;
    this.evictionCheck = new EvictionCheck(connection);
    this.owner = owner;
    this.serverIndex = serverIndex;
    this.shardIndexes = shardIndexes;

    this.foreignWriteLog =
        new ForeignWriteLog(() -> Registration.getCollection(connection), shardIndexes);
    this.detector =
        new ForeignWriteDetector(
            connection, foreignWriteLog, this::onDefinitionChanged, this::reloadIndexes, executor);
    this.attachments = new AttachmentMarkers(() -> Registration.getCollection(connection));
    this.fences = new FencingTokens(() -> Registration.getCollection(connection));
  }

  /**
   * Throws unless one oplog orders all of the server's writes, which the fence relies on, and the
   * user has the privileges for validators.
   */
  static void requireSupported(MongoConnection connection) {
    BsonDocument hello = connection.runAdminCommand(new BsonDocument("hello", new BsonInt32(1)));
    if (!hello.containsKey("setName")
        || hello.getNumber("maxWireVersion").intValue() < MIN_WIRE_VERSION) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "it must be a replica set of MongoDB 8.0 or later; one member is enough");
    }
    for (String probe : PRIVILEGE_PROBES) {
      try {
        connection.runCommand(BsonDocument.parse(probe));
      } catch (MongoCommandException e) {
        if (e.getErrorCode() == MongoConnection.UNAUTHORIZED) {
          connection.reconnectIfLoggedOut(e);
          throw TwofoldException.invalid(
              ErrorCode.MALFORMED,
              "its user needs the roles readWrite and dbAdmin on the database, or else readWrite and"
                  + " the actions collMod and bypassDocumentValidation");
        } else if (e.getErrorCode() != NAMESPACE_NOT_FOUND) {
          throw e;
        }
      }
    }
  }

  void registerLease(NodeLease.Registry leases) {
    lease = leases.addLease(connection.name(), new MongoNodeLeaseStore(connection));
  }

  void requireLease() {
    NodeLease current = lease;
    if (current != null) {
      current.requireHeld(getFoundingId());
    }
  }

  MongoConnection getConnection() {
    return connection;
  }

  EvictionCheck getEvictionCheck() {
    return evictionCheck;
  }

  FencingTokens getFences() {
    return fences;
  }

  FlushSession getFlushSession(int shardIndex) {
    return flushSessions.computeIfAbsent(
        shardIndex, _ -> new FlushSession(connection, foreignWriteLog));
  }

  SharedReads getSharedReads() {
    return sharedReads;
  }

  ReadLimiter createReadLimiter() {
    return new ReadLimiter(replyPermits);
  }

  /** A read with a long timeout must not hold a permit that transactions wait for. */
  ReadLimiter getSlowReadLimiter(int shardIndex) {
    return slowReadLimiters.computeIfAbsent(shardIndex, _ -> new ReadLimiter(slowReplyPermits));
  }

  ForeignWriteLog getForeignWriteLog() {
    return foreignWriteLog;
  }

  ForeignWriteDetector getDetector() {
    return detector;
  }

  IndexRestrictions getIndexRestrictions(int collectionId) {
    return indexesByCollectionId.getOrDefault(collectionId, IndexRestrictions.NONE);
  }

  private void onDefinitionChanged() {
    verified = null;
    isRepairDue.set(true);
  }

  private void reloadIndexes(Registration registration) {
    Set<Integer> ids = new HashSet<>();
    for (ManagedCollection collection : registration.collections()) {
      ids.add(collection.id());
      try {
        indexesByCollectionId.put(collection.id(), IndexRestrictions.read(connection, collection));
      } catch (MongoCommandException e) {
        // A collection that a view has replaced is lost, and takes no write.
        if (e.getErrorCode() != NOT_SUPPORTED_ON_VIEW) {
          throw e;
        }
      }
    }
    // A caller's registration can be older than a collection that shards already write.
    if (registration.catalogVersion() >= indexesCatalogVersion) {
      indexesCatalogVersion = registration.catalogVersion();
      indexesByCollectionId.keySet().retainAll(ids);
    }
  }

  String getFoundingId() {
    return owner.foundingId().get();
  }

  void setAcceptancePublisher(IntFunction<CompletableFuture<?>> publisher) {
    acceptancePublisher = publisher;
  }

  /** Only the first shard acts, so that each node adds no feed entry or warning of its own. */
  void runPeriodicTasks(int shardIndex, Catalog catalog) {
    if (shardIndex == shardIndexes.get().getFirst()) {
      foreignWriteLog.publishAcceptances(acceptancePublisher);
      evictionCheck.checkIfDue();
      startRepairIfDue(catalog);
    }
  }

  /** Runs on another thread, since making an index unique reads its collection. */
  private void startRepairIfDue(Catalog catalog) {
    DetachedCollections detached = new DetachedCollections(connection);
    if (lastRepair.isDone() && isRepairDue.getAndSet(false) && detached.mayNeedRepair(catalog)) {
      lastRepair =
          CompletableFuture.supplyAsync(() -> detached.tryRepairDetachments(catalog), executor)
              .whenComplete(
                  (isComplete, failure) -> {
                    if (failure != null || !isComplete) {
                      isRepairDue.set(true);
                    }
                  });
    }
  }

  /** Checks a collection, and lets the next creation of {@code name} keep its documents. */
  CollectionAttachment prepareAttachment(String name, @Nullable KeyType keyType, boolean mayAlter) {
    attachmentCheckLock.lock();
    try {
      return checkAndMarkAttachment(name, keyType, mayAlter);
    } finally {
      attachmentCheckLock.unlock();
    }
  }

  private CollectionAttachment checkAndMarkAttachment(
      String name, @Nullable KeyType keyType, boolean mayAlter) {
    if (readRegistration(Catalog.EMPTY).collections().stream()
        .anyMatch(managed -> managed.name().equals(name))) {
      throw TwofoldException.unavailable("a schema change of collection " + name + " is pending");
    }
    DetachedCollections detached = new DetachedCollections(connection);
    detached.finishDetachment(name);
    AttachmentCheck check =
        new AttachmentCheck(
            new MongoCollections(connection, connection.getDatabaseForScans()), name);
    CollectionAttachment attachment = check.requireAttachable(keyType, mayAlter);
    BsonBinary uuid = check.getUuid();
    boolean isCreated =
        detached.wasDetached(name, uuid) && !attachments.hasForeignOrigin(name, uuid);
    attachments.add(name, uuid, isCreated, check.getValidationOptions());
    return attachment;
  }

  /** Repeats the checks of each creation that an older state lacks. */
  void checkOlderCollections(Catalog catalog) {
    OlderStateCheck check = new OlderStateCheck(getCollections(), readRegistration(catalog));
    catalog.collections().values().forEach(check::requireManageable);
  }

  /**
   * Precedes the replay of an older state, whose markers may be older than a collection that was
   * created empty under the same name.
   */
  void revokeUnusedAttachments() {
    attachments.revokeExcept(
        readRegistration(Catalog.EMPTY).collections().stream()
            .map(ManagedCollection::name)
            .toList());
  }

  void checkCatalog(Catalog current, Catalog next) {
    for (Catalog.DocumentCollection collection : next.collections().values()) {
      if (collection.id() >= current.nextId()) {
        awaitCatalog(current);
        getCollections().requireUnused(collection.name());
        attachments.remove(collection.name());
      }
    }
  }

  /** Waits until a shard leader has applied {@code catalog}, or throws at a timeout. */
  void awaitCatalog(Catalog catalog) {
    if (shardIndexes.get().isEmpty()) {
      // Such a database has no leader, and no documents that a change could destroy.
      applyCatalog(catalog);
    }
    long deadlineNanos = System.nanoTime() + CATALOG_TIMEOUT_NANOS;
    while (!readRegistration(catalog).hasApplied(catalog)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw TwofoldException.unavailable(describePendingChange());
      }
      LockSupport.parkNanos(CATALOG_POLL_INTERVAL_NANOS);
    }
  }

  /** Reads the registration. Changes nothing, except that an unused database gets its fences. */
  Registration readRegistration(Catalog catalog) {
    requireSupported(connection);
    while (true) {
      Registration current = Registration.read(connection);
      if (current == null) {
        register(catalog);
      } else if (requireOwned(current).catalogVersion() == NO_CATALOG) {
        fences.createIfMissing(getFoundingId(), shardIndexes.get());
        updateCollections(current, Catalog.EMPTY);
      } else {
        return current;
      }
    }
  }

  /**
   * Returns a registration whose collections are intact. It may be older than {@code catalog}. The
   * caller must have checked its fence.
   */
  Registration getRegistration(Catalog catalog) {
    Registration known = verified;
    return known != null && (known.hasApplied(catalog) || hasUpdateFailed())
        ? known
        : verifyRegistration(readRegistration(catalog), catalog);
  }

  /**
   * Brings the database to {@code catalog}, unless it has a newer one. The caller must have just
   * raised its fence. A failure leaves the change pending until a later call.
   */
  void applyCatalog(Catalog catalog) {
    if (!isUpdateDue(catalog)) {
      return;
    }
    synchronized (this) {
      try {
        if (isUpdateDue(catalog)) {
          Registration current = readRegistration(catalog);
          while (current.catalogVersion() < catalog.version()) {
            updateCollections(current, catalog);
            current = readRegistration(catalog);
          }
          verifyRegistration(current, catalog);
          updateFailure = null;
        }
      } catch (MongoException | TwofoldException e) {
        String problem =
            e instanceof MongoException failure
                ? connection.describeFailure(failure)
                : String.valueOf(e.getMessage());
        updateFailure = new UpdateFailure(catalog.version(), System.nanoTime(), problem);
      }
    }
  }

  boolean isCreatedEmpty(int collectionId) {
    // A verification adds an id to createdIds before it removes it from pendingCreatedIds.
    return pendingCreatedIds.contains(collectionId) || createdIds.contains(collectionId);
  }

  /**
   * Returns the collections of {@code catalog} beyond {@code registeredIds} that have no marker,
   * which an attachment adds before any catalog has its collection. An older state may lack the
   * marker, so the result holds only once the caller has raised its fence.
   */
  List<Integer> listPendingCreations(Catalog catalog, Set<Integer> registeredIds) {
    List<Catalog.DocumentCollection> unknown =
        catalog.collections().values().stream()
            .filter(each -> !registeredIds.contains(each.id()) && !isCreatedEmpty(each.id()))
            .toList();
    Set<String> attachedNames = unknown.isEmpty() ? Set.of() : attachments.mapUuids().keySet();
    return unknown.stream()
        .filter(each -> !attachedNames.contains(each.name()))
        .map(Catalog.DocumentCollection::id)
        .toList();
  }

  void addPendingCreations(List<Integer> collectionIds) {
    pendingCreatedIds.addAll(collectionIds);
  }

  boolean hasUpdateFailed() {
    return updateFailure != null;
  }

  String describePendingChange() {
    UpdateFailure failure = updateFailure;
    return "a schema change is pending: "
        + (failure != null ? failure.problem : "no document shard has applied it yet");
  }

  /** Returns what the last verification of the registration has found. */
  MongoCollections.Damage getDamage() {
    return damage;
  }

  private MongoCollections getCollections() {
    return new MongoCollections(connection, connection.database());
  }

  private boolean isUpdateDue(Catalog catalog) {
    Registration known = verified;
    UpdateFailure failure = updateFailure;
    return failure == null
        ? known == null || known.catalogVersion() < catalog.version()
        : failure.catalogVersion < catalog.version()
            || System.nanoTime() - failure.timeNanos > UPDATE_RETRY_DELAY_NANOS;
  }

  private Registration verifyRegistration(Registration current, Catalog catalog) {
    if (current.formatVersion() < Registration.FORMAT_VERSION) {
      upgradeFormat(current);
      return verifyRegistration(readRegistration(catalog), catalog);
    }
    // An interrupted update may have dropped a collection that is still registered.
    CollectionDirectory directory = new CollectionDirectory(() -> catalog);
    damage =
        getCollections()
            .requireIntact(
                current.collections().stream()
                    .filter(each -> !directory.isDropped(each.id()))
                    .toList());
    Map<String, BsonBinary> attachedUuids = attachments.mapUuids();
    createdIds =
        current.collections().stream()
            .filter(each -> !each.uuid().equals(attachedUuids.get(each.name())))
            .map(ManagedCollection::id)
            .collect(Collectors.toSet());
    current.collections().forEach(each -> pendingCreatedIds.remove(each.id()));
    pendingCreatedIds.removeIf(directory::isDropped);
    verified = current;
    return current;
  }

  /** Makes the next call read the registration again, since the database may have been replaced. */
  void forgetCatalog() {
    onDefinitionChanged();
    detector.requestRestart();
  }

  private void register(Catalog catalog) {
    catalog.collections().keySet().forEach(getCollections()::requireUnused);
    Registration.getCollection(connection)
        .updateOne(
            Registration.FILTER,
            Updates.setOnInsert(createRegistration(NO_CATALOG, List.of()).encode()),
            new UpdateOptions().upsert(true));
  }

  /**
   * Raises the format version. A database of release 0.2.0 also needs its change stream, and gets
   * its validators at verification.
   */
  private void upgradeFormat(Registration current) {
    if (current.formatVersion() == 1) {
      detector.prepareCatalog(current.catalogVersion());
    }
    replaceRegistration(
        current, createRegistration(current.catalogVersion(), current.collections()));
  }

  private void replaceRegistration(Registration current, Registration next) {
    Registration.getCollection(connection).replaceOne(current.encodeFilter(), next.encode());
  }

  private void updateCollections(Registration current, Catalog catalog) {
    current.requireSameHistory(catalog);
    detector.prepareCatalog(catalog.version());
    Map<Integer, Catalog.DocumentCollection> missing = new TreeMap<>();
    catalog.collections().values().forEach(collection -> missing.put(collection.id(), collection));
    List<ManagedCollection> managed = new ArrayList<>();
    for (ManagedCollection collection : current.collections()) {
      if (missing.remove(collection.id()) != null) {
        managed.add(collection);
      } else {
        fences.requireCatalogVersion(catalog.version());
        if (catalog.isDetached(collection.id())) {
          new DetachedCollections(connection).addCollection(collection);
        } else {
          getCollections().drop(collection);
        }
      }
    }
    missing.values().forEach(collection -> managed.add(createCollection(collection)));
    replaceRegistration(current, createRegistration(catalog.version(), managed));
  }

  /** Records a document that preceded the validator as a foreign write, unless it was attached. */
  private ManagedCollection createCollection(Catalog.DocumentCollection collection) {
    ManagedCollection created = getCollections().create(collection);
    BsonValue documentId =
        attachments.contains(created) ? null : getCollections().findAnyId(created.name());
    // Once another node has registered the collection, the document can be a flushed one.
    if (documentId != null
        && readRegistration(Catalog.EMPTY).collections().stream()
            .noneMatch(each -> each.id() >= created.id())) {
      foreignWriteLog.recordWrite(created, documentId, new BsonTimestamp(created.startTime()));
    }
    return created;
  }

  private Registration requireOwned(Registration registration) {
    if (!registration.foundingId().equals(getFoundingId())) {
      throw createOwnershipError(registration);
    }
    if (registration.serverIndex() != serverIndex) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED,
          "it is the cluster's MongoDB database number %d, but this node lists it as number %d"
              .formatted(registration.serverIndex() + 1, serverIndex + 1));
    }
    return registration;
  }

  static TwofoldException createOwnershipError(Registration registration) {
    return TwofoldException.invalid(
        ErrorCode.ALREADY_EXISTS,
        "it belongs to another cluster (id %s, founding id %s); name another database"
            .formatted(registration.clusterId(), registration.foundingId()));
  }

  private Registration createRegistration(long catalogVersion, List<ManagedCollection> managed) {
    return new Registration(
        Registration.FORMAT_VERSION,
        owner.clusterId(),
        getFoundingId(),
        serverIndex,
        catalogVersion,
        managed);
  }
}
