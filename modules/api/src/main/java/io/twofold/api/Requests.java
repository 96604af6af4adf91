package io.twofold.api;

import io.twofold.model.ErrorCode;
import io.twofold.model.Operation;
import io.twofold.model.Priority;
import io.twofold.model.Request;
import io.twofold.model.TwofoldException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the fields that several kinds of {@link Request} share. */
public final class Requests {
  private Requests() {}

  /** Returns a whole transaction, or a read of {@code snapshot} if there is one. */
  public static Request createTransaction(
      @Nullable String id,
      @Nullable String snapshot,
      List<Operation> operations,
      int timeoutMs,
      Priority priority) {
    if (snapshot == null) {
      return new Request.OneShot(id, operations, timeoutMs, priority);
    }
    if (id != null) {
      throw TwofoldException.invalid(
          ErrorCode.MALFORMED, "a transaction on a snapshot only reads, and takes no id");
    }
    return new Request.ReadSnapshot(snapshot, operations, timeoutMs, priority);
  }

  public static Priority getPriority(Request request) {
    if (request instanceof Request.OneShot oneShot) {
      return oneShot.priority();
    }
    return request instanceof Request.ReadSnapshot read ? read.priority() : Priority.NORMAL;
  }

  /** Returns the request with the normal priority, which release 0.7.0 gives to all. */
  public static Request removePriority(Request request) {
    if (getPriority(request) == Priority.NORMAL) {
      return request;
    }
    if (request instanceof Request.ReadSnapshot read) {
      return new Request.ReadSnapshot(read.snapshot(), read.operations(), read.timeoutMs());
    }
    return new Request.OneShot(getId(request), getOperations(request), getTimeoutMs(request));
  }

  /** Returns the id that the request names itself, not the one inside a handle. */
  public static @Nullable String getId(Request request) {
    if (request instanceof Request.OneShot oneShot) {
      return oneShot.id();
    }
    if (request instanceof Request.Begin begin) {
      return begin.id();
    }
    if (request instanceof Request.Resolve resolve) {
      return resolve.id();
    }
    return request instanceof Request.GetOutcome query ? query.id() : null;
  }

  public static @Nullable String getHandle(Request request) {
    if (request instanceof Request.Execute execute) {
      return execute.handle();
    }
    if (request instanceof Request.Commit commit) {
      return commit.handle();
    }
    if (request instanceof Request.Abandon abandon) {
      return abandon.handle();
    }
    return request instanceof Request.Rollback rollback ? rollback.handle() : null;
  }

  public static List<Operation> getOperations(Request request) {
    if (request instanceof Request.OneShot oneShot) {
      return oneShot.operations();
    }
    if (request instanceof Request.Execute execute) {
      return execute.operations();
    }
    if (request instanceof Request.ReadSnapshot read) {
      return read.operations();
    }
    return request instanceof Request.Commit commit ? commit.operations() : List.of();
  }

  /** Returns the request's timeout, or 0 for the default. */
  public static int getTimeoutMs(Request request) {
    if (request instanceof Request.OneShot oneShot) {
      return oneShot.timeoutMs();
    }
    if (request instanceof Request.Execute execute) {
      return execute.timeoutMs();
    }
    if (request instanceof Request.ReadSnapshot read) {
      return read.timeoutMs();
    }
    return request instanceof Request.Commit commit ? commit.timeoutMs() : 0;
  }

  /** Returns whether the request adds work, rather than continuing or ending what holds locks. */
  public static boolean startsTransaction(Request request) {
    return request instanceof Request.OneShot || request instanceof Request.Begin;
  }
}
