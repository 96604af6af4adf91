package io.twofold.simulator;

import io.twofold.document.external.DocumentDatabase;
import io.twofold.document.external.DocumentDatabases;
import io.twofold.model.TwofoldException;
import io.twofold.node.ExternalDatabases;
import io.twofold.replication.external.NodeLease;
import io.twofold.rowstore.external.DatabaseException;
import io.twofold.rowstore.external.RowDatabase;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One process's views of the simulated databases, which need its lease as the real adapters do. */
record LeasedDatabases(NodeLease.Registry leases, BooleanSupplier isProcessRunning) {
  private static final Set<String> LEASED_ROW_METHOD_NAMES =
      Set.of("inspectTables", "write", "applyCatalog");

  ExternalDatabases wrapDatabases(ExternalDatabases databases) {
    var documents = databases.documents();
    return new ExternalDatabases(
        databases.rows().stream().map(this::wrapRows).toList(),
        documents == null
            ? null
            : foundingId -> wrapDocuments(documents.apply(foundingId), foundingId));
  }

  private RowDatabase wrapRows(RowDatabase database) {
    if (!(database instanceof SimulatedRowDatabase simulated)) {
      return database;
    }
    NodeLease lease =
        leases.addLease(
            database.getName(), simulated.getLeaseStore().openConnection(isProcessRunning));
    return createProxy(
        RowDatabase.class,
        (_, method, arguments) -> {
          if (LEASED_ROW_METHOD_NAMES.contains(method.getName())) {
            try {
              lease.requireHeld(((RowDatabase.Caller) arguments[0]).foundingId());
            } catch (TwofoldException e) {
              throw new DatabaseException(e.getError().message(), e);
            }
          }
          return invokeMethod(database, method, arguments);
        });
  }

  private DocumentDatabases wrapDocuments(
      DocumentDatabases databases, Supplier<String> foundingId) {
    if (!(databases instanceof SimulatedDocumentDatabase simulated)) {
      return databases;
    }
    NodeLease lease =
        leases.addLease(
            "simulated://documents", simulated.getLeaseStore().openConnection(isProcessRunning));
    return createProxy(
        DocumentDatabases.class,
        (_, method, arguments) -> {
          Object result = invokeMethod(databases, method, arguments);
          return result instanceof DocumentDatabase shard
              ? wrapShard(shard, () -> lease.requireHeld(foundingId.get()))
              : result;
        });
  }

  private static DocumentDatabase wrapShard(DocumentDatabase shard, Runnable leaseCheck) {
    return createProxy(
        DocumentDatabase.class,
        (_, method, arguments) -> {
          if (method.getReturnType() == CompletableFuture.class) {
            try {
              leaseCheck.run();
            } catch (TwofoldException e) {
              return CompletableFuture.failedFuture(e);
            }
          }
          return invokeMethod(shard, method, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Object invokeMethod(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
