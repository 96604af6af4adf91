package io.twofold.checker.restore;

import static java.util.Objects.requireNonNull;

import io.twofold.model.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The rows and documents of a {@link TransferWorkload} in a backup or a cluster. */
public final class TransferData {
  private static final Pattern NUMBER = Pattern.compile("\\d+");

  final Set<Integer> numbers = new TreeSet<>();
  final long[] balances = new long[Transfer.ACCOUNT_COUNT];
  final List<Integer> journaledNumbers = new ArrayList<>();
  final Set<Integer> receiptNumbers = new TreeSet<>();

  /** Returns the transfers whose rows were added. */
  public Set<Integer> getNumbers() {
    return Collections.unmodifiableSet(numbers);
  }

  public void addRow(String table, Map<String, Value> row) {
    int id = (int) requireNonNull(row.get("id")).asLong();
    if (table.equals(Transfer.TRANSFERS)) {
      numbers.add(id);
    } else {
      balances[id] = requireNonNull(row.get("balance")).asLong();
    }
  }

  public void addDocument(String collection, String key, String json) {
    if (collection.equals(Transfer.RECEIPTS)) {
      receiptNumbers.add(Integer.valueOf(key));
    } else {
      NUMBER
          .matcher(json)
          .results()
          .forEach(match -> journaledNumbers.add(Integer.valueOf(match.group())));
    }
  }
}
