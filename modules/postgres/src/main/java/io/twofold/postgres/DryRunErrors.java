package io.twofold.postgres;

import io.twofold.model.ErrorCode;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Classifies the error of a dry run's write by its origin, since a trigger can raise any state. */
final class DryRunErrors {
  /** The SQLSTATEs, or their classes, of failures of the server or the session. */
  private static final List<String> SERVER_STATES =
      List.of("08", "25P", "26", "40", "53", "55P03", "57", "58", "XX001", "XX002");

  /** The states with which Twofold's own statement meets a concurrent change of the schema. */
  private static final List<String> DEFINITION_STATES =
      List.of("3F", "42501", "42703", "42704", "42883", "42P01", "55");

  private DryRunErrors() {}

  /**
   * Returns the code with which {@code failure} aborts the transaction, or null if it is no verdict
   * on the row. {@code runsUserCode} is whether the write has a trigger or a computed default.
   */
  static @Nullable ErrorCode findAbortCode(SQLException failure, boolean runsUserCode) {
    ServerErrorMessage details =
        failure instanceof PSQLException error ? error.getServerErrorMessage() : null;
    if (details != null && "exec_stmt_raise".equals(details.getRoutine())) {
      return ErrorCode.BOUND_VIOLATED;
    }
    String state = failure.getSQLState();
    // Only an error in the text of the outermost statement has a position.
    boolean isFromUserCode = runsUserCode && details != null && details.getPosition() == 0;
    if (state == null
        || SERVER_STATES.stream().anyMatch(state::startsWith)
        || (!isFromUserCode && DEFINITION_STATES.stream().anyMatch(state::startsWith))) {
      return null;
    }
    if (state.startsWith("54")) {
      return ErrorCode.TOO_LARGE;
    }
    return state.equals("23514") || state.startsWith("P0")
        ? ErrorCode.BOUND_VIOLATED
        : ErrorCode.TYPE_MISMATCH;
  }
}
