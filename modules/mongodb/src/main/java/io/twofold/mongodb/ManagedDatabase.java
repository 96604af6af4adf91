package io.twofold.mongodb;

import com.mongodb.MongoCommandException;
import com.mongodb.client.model.UpdateOptions;
import com.mongodb.client.model.Updates;
import io.twofold.model.Catalog;
import io.twofold.model.ErrorCode;
import io.twofold.model.TwofoldException;
import io.twofold.mongodb.Registration.ManagedCollection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.jspecify.annotations.Nullable;

/**
 * One database of a cluster, whose collections follow the catalog. Any number of nodes may update
 * them at once: every step can be repeated, and a compare-and-set on the {@link Registration} ends
 * the update. Thread-safe.
 */
final class ManagedDatabase {
  /** The wire version of MongoDB 8.0, which added {@code bulkWrite}. */
  private static final int MIN_WIRE_VERSION = 25;

  private static final long NO_CATALOG = -1;
  private static final int NAMESPACE_NOT_FOUND = 26;

  /** Commands that change nothing, but need the privileges to set and to bypass a validator. */
  private static final List<String> PRIVILEGE_PROBES =
      List.of(
          "{collMod: 'twofold.none'}",
          "{update: 'twofold.none', updates: [{q: {}, u: {}}], bypassDocumentValidation: true}");

  private final MongoConnection connection;
  private final MongoStore.Owner owner;
  private final int serverIndex;
  private final List<Integer> shardIndexes;
  private final MongoCollections collections;
  private final Fences fences;
  private final Findings findings;
  private final ForeignWriteDetector detector;
  private final Map<Integer, FlushSession> flushSessions = new ConcurrentHashMap<>();
  private volatile @Nullable Registration verified;

  ManagedDatabase(
      MongoConnection connection,
      MongoStore.Owner owner,
      int serverIndex,
      List<Integer> shardIndexes) {
    this.connection = connection;
    this.owner = owner;
    this.serverIndex = serverIndex;
    this.shardIndexes = shardIndexes;
    this.collections = new MongoCollections(connection, connection.database());
    this.findings = new Findings(Registration.getCollection(connection));
    this.detector = new ForeignWriteDetector(connection, findings, () -> verified = null);
    this.fences = new Fences(Registration.getCollection(connection));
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

  MongoConnection getConnection() {
    return connection;
  }

  Fences getFences() {
    return fences;
  }

  FlushSession getFlushSession(int shardIndex) {
    return flushSessions.computeIfAbsent(shardIndex, _ -> new FlushSession(connection, findings));
  }

  Findings getFindings() {
    return findings;
  }

  ForeignWriteDetector getDetector() {
    return detector;
  }

  String getFoundingId() {
    return owner.foundingId().get();
  }

  void checkCatalog(Catalog current, Catalog next) {
    for (Catalog.DocumentCollection collection : next.collections().values()) {
      if (collection.id() >= current.nextId()) {
        applyCatalog(current);
        collections.requireUnused(collection.name());
      }
    }
  }

  /** Brings the database to {@code catalog}, unless it has a newer one. */
  Registration applyCatalog(Catalog catalog) {
    Registration known = verified;
    while (known == null || known.catalogVersion() < catalog.version()) {
      requireSupported(connection);
      Registration current = Registration.read(connection);
      if (current == null) {
        register(catalog);
      } else if (requireOwned(current).formatVersion() < Registration.FORMAT_VERSION) {
        upgradeFormat(current);
      } else if (current.catalogVersion() < catalog.version()) {
        updateCollections(current, catalog);
      } else {
        collections.requireIntact(current.collections());
        verified = current;
        known = current;
      }
    }
    return known;
  }

  /** Makes the next call read the registration again, since the database may have been replaced. */
  void forgetCatalog() {
    verified = null;
    detector.requestRestart();
  }

  private void register(Catalog catalog) {
    catalog.collections().keySet().forEach(collections::requireUnused);
    Registration.getCollection(connection)
        .updateOne(
            Registration.FILTER,
            Updates.setOnInsert(createRegistration(NO_CATALOG, List.of()).encode()),
            new UpdateOptions().upsert(true));
  }

  /**
   * Starts the change stream of a database of release 0.2.0. Its validators follow at verification.
   */
  private void upgradeFormat(Registration current) {
    detector.prepareCatalog(current.catalogVersion());
    replaceRegistration(
        current, createRegistration(current.catalogVersion(), current.collections()));
  }

  private void replaceRegistration(Registration current, Registration next) {
    Registration.getCollection(connection).replaceOne(current.encodeFilter(), next.encode());
  }

  private void updateCollections(Registration current, Catalog catalog) {
    detector.prepareCatalog(catalog.version());
    if (current.catalogVersion() == NO_CATALOG) {
      fences.createIfMissing(getFoundingId(), shardIndexes);
    }
    Map<Integer, Catalog.DocumentCollection> missing = new TreeMap<>();
    catalog.collections().values().forEach(collection -> missing.put(collection.id(), collection));
    List<ManagedCollection> managed = new ArrayList<>();
    for (ManagedCollection collection : current.collections()) {
      if (missing.remove(collection.id()) != null) {
        managed.add(collection);
      } else {
        fences.requireCatalogVersion(catalog.version());
        collections.drop(collection);
      }
    }
    missing.values().forEach(collection -> managed.add(collections.create(collection)));
    replaceRegistration(current, createRegistration(catalog.version(), managed));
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
