package io.twofold.configuration.credentials;

import static java.util.stream.Collectors.joining;

import io.twofold.model.StoreName;
import io.twofold.server.access.Caller;
import io.twofold.server.access.Permission;
import io.twofold.server.access.Scope;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A line of {@code token-hashes}: {@code RIGHT SHA256 NAME}, then {@code table:NAME} or {@code
 * collection:NAME} for each store of its scope, if it has one.
 */
record TokenRecord(Permission right, String hash, String name, List<StoreName> stores) {
  private static final Pattern LINE =
      Pattern.compile("(read|write|admin) ([0-9a-f]{64}) (\\S+)((?: (?:table|collection):\\S+)*+)");
  private static final Pattern STORE = Pattern.compile(" (table|collection):(\\S+)");

  /** Is empty for a malformed line, and for an administrator with a scope. */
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
    return right == Permission.ADMIN && !stores.isEmpty()
        ? Optional.empty()
        : Optional.of(new TokenRecord(right, matcher.group(2), matcher.group(3), stores));
  }

  static String formatRight(Permission right) {
    return right.name().toLowerCase(Locale.ROOT);
  }

  String formatLine() {
    return String.join(" ", formatRight(right), hash, name)
        + stores.stream()
            .map(store -> (store.isTable() ? " table:" : " collection:") + store.name())
            .collect(joining());
  }

  Caller toCaller() {
    long ownerId = HexFormat.fromHexDigitsToLong(hash, 0, 16) | 1;
    return new Caller(
        name, right, stores.isEmpty() ? null : new Scope(ownerId, Set.copyOf(stores)));
  }
}
