package io.twofold.postgres;

import io.twofold.rowstore.external.DatabaseException;
import java.sql.SQLException;
import java.util.Set;

/** Classifies errors by their SQLSTATE. */
final class SqlFailures {
  /**
   * The classes of SQLSTATE with which the server rejects a definition however often it is sent.
   */
  private static final Set<String> PERMANENT_ERROR_CLASSES =
      Set.of("0A", "22", "23", "2B", "3F", "42", "54");

  /** The states that a value can cause. Some types report a syntax error or an internal one. */
  private static final Set<String> DATA_ERROR_STATES =
      Set.of("0A", "22", "23", "42601", "54", "XX000");

  private static final String DISK_FULL_STATE = "53100";

  /** The states with which it also rejects a flush until an administrator acts. */
  private static final Set<String> REJECTION_STATES =
      Set.of("25006", DISK_FULL_STATE, "55000", "P0001");

  private SqlFailures() {}

  static DatabaseException convertFailure(SQLException failure) {
    String message = describeFailure(failure);
    if (isConnectionLimit(failure)) {
      return DatabaseException.ofConnectionLimit(message, failure);
    }
    return isPermanent(failure) || REJECTION_STATES.contains(String.valueOf(failure.getSQLState()))
        ? DatabaseException.ofRejection(message, failure)
        : new DatabaseException(message, failure);
  }

  /** Is {@link #convertFailure} for a read, in which a data error concerns only {@code table}. */
  static DatabaseException convertReadFailure(SQLException failure, SqlTable table) {
    return isDataError(failure)
        ? DatabaseException.ofUnreadableRows(
            "a row of table %s is unreadable: %s"
                .formatted(table.getLayout().getName(), describeFailure(failure)),
            failure,
            table.getTable().id())
        : convertFailure(failure);
  }

  /** Returns the start of the message, which can quote a long value. */
  static String describeFailure(SQLException failure) {
    return "%.500s".formatted(String.valueOf(failure.getMessage()).lines().findFirst().orElse(""));
  }

  static boolean isDataError(SQLException failure) {
    String state = failure.getSQLState();
    return state != null && DATA_ERROR_STATES.stream().anyMatch(state::startsWith);
  }

  static boolean isPermanent(SQLException failure) {
    String state = failure.getSQLState();
    return state != null && PERMANENT_ERROR_CLASSES.stream().anyMatch(state::startsWith);
  }

  static boolean isDiskFull(SQLException failure) {
    return DISK_FULL_STATE.equals(failure.getSQLState());
  }

  static boolean isConnectionLimit(SQLException failure) {
    return "53300".equals(failure.getSQLState());
  }

  /** Some managed services have no WAL functions, and some roles no privilege for them. */
  static boolean isUnavailableFunction(SQLException failure) {
    return Set.of("0A000", "42501", "42883", "55000")
        .contains(String.valueOf(failure.getSQLState()));
  }

  static boolean isLockTimeout(SQLException failure) {
    return "55P03".equals(failure.getSQLState());
  }
}
