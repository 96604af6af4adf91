package io.twofold.server.access;

import io.twofold.model.Handle;
import io.twofold.model.Operation;
import io.twofold.model.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a caller may do. Each permission includes those before it. */
public enum Permission {
  /** Reads data, outcomes, schemas and status. */
  READ,
  /** Writes data and decides outcomes. */
  WRITE,
  /** Changes schemas and operates the cluster. */
  ADMIN;

  /** Returns the permission that a request needs. Any use of an id can log an outcome under it. */
  static Permission findRequired(Request request) {
    return switch (request) {
      case Request.OneShot oneShot -> findRequired(oneShot.id(), oneShot.operations());
      case Request.Begin begin -> findRequired(begin.id(), List.of());
      case Request.Execute step ->
          findRequired(Handle.parse(step.handle()).id(), step.operations());
      case Request.Commit step -> findRequired(Handle.parse(step.handle()).id(), step.operations());
      case Request.Rollback rollback ->
          findRequired(Handle.parse(rollback.handle()).id(), List.of());
      case Request.Abandon abandon -> findRequired(Handle.parse(abandon.handle()).id(), List.of());
      case Request.Resolve _ -> WRITE;
      case Request.GetOutcome _, Request.SnapshotRequest _, Request.ReadFeed _ -> READ;
      case Request.EnableFeed _, Request.DisableFeed _ -> ADMIN;
    };
  }

  private static Permission findRequired(@Nullable String id, List<Operation> operations) {
    return id == null && operations.stream().noneMatch(Operation::needsWriteLock) ? READ : WRITE;
  }
}
