package io.twofold.configuration.credentials;

import static java.util.stream.Collectors.joining;

import io.twofold.model.Priority;
import io.twofold.model.StoreName;
import io.twofold.server.access.Caller;
import io.twofold.server.access.IdPrefixes;
import io.twofold.server.access.Permission;
import io.twofold.server.access.Scope;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A line of {@code token-hashes}: {@code RIGHT SHA256 NAME}, then {@code table:NAME} or {@code
 * collection:NAME} for each store of its scope, if it has one, and then {@code table:ids=PREFIX}
 * for each prefix of that scope's transaction ids. It may end with {@code priority:background}.
 */
record TokenRecord(
    Permission right,
    String hash,
    String name,
    List<StoreName> stores,
    List<String> idPrefixes,
    Priority priority) {
  private static final Pattern LINE =
      Pattern.compile(
          "(read|write|admin) ([0-9a-f]{64}) (\\S+)((?: (?:table:(?!ids=)|collection:)\\S+)*+)((?: table:ids=\\S+)*+)( priority:background)?");

  /**
   * Release 0.6.0 refuses a file with an unknown field, and takes this for a table that cannot
   * exist.
   */
  private static final String ID_PREFIX_TAG = " table:ids=";

  private static final Pattern STORE = Pattern.compile(" (table|collection):(\\S+)");

  /**
   * Is empty for a malformed line, for an administrator with a scope, and for prefixes without one.
   */
  static Optional<TokenRecord> parseLine(String line) {
    Matcher matcher = LINE.matcher(line);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    Permission right = Permission.valueOf(matcher.group(1).toUpperCase(Locale.ROOT));
    List<StoreName> stores =
        STORE
            .matcher(matcher.group(4))
            .results()
            .map(store -> new StoreName(store.group(1).equals("table"), store.group(2)))
            .toList();
    List<String> idPrefixes = Stream.of(matcher.group(5).split(ID_PREFIX_TAG, -1)).skip(1).toList();
    return (stores.isEmpty() ? !idPrefixes.isEmpty() : right == Permission.ADMIN)
        ? Optional.empty()
        : Optional.of(
            new TokenRecord(
                right,
                matcher.group(2),
                matcher.group(3),
                stores,
                idPrefixes,
                matcher.group(6) == null ? Priority.NORMAL : Priority.BACKGROUND));
  }

  static String formatRight(Permission right) {
    return right.name().toLowerCase(Locale.ROOT);
  }

  String formatLine() {
    return String.join(" ", formatRight(right), hash, name)
        + stores.stream()
            .map(store -> (store.isTable() ? " table:" : " collection:") + store.name())
            .collect(joining())
        + idPrefixes.stream().map(prefix -> ID_PREFIX_TAG + prefix).collect(joining())
        + (priority == Priority.BACKGROUND ? " priority:background" : "");
  }

  Caller toCaller(List<TokenRecord> allTokens) {
    Set<StoreName> scope = Set.copyOf(stores);
    List<String> reservedPrefixes =
        allTokens.stream()
            .filter(
                other ->
                    idPrefixes.isEmpty()
                        && other.right == Permission.WRITE
                        && !scope.equals(Set.copyOf(other.stores)))
            .flatMap(other -> other.idPrefixes.stream())
            .toList();
    return Caller.ofToken(
        name,
        right,
        scope.isEmpty() ? null : new Scope(scope, new IdPrefixes(idPrefixes, reservedPrefixes)),
        hash,
        priority);
  }
}
