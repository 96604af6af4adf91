package io.twofold.cli.admin;

import io.twofold.client.TwofoldClient;
import io.twofold.model.Catalog;
import io.twofold.model.ExpiryPolicy;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.model.TableIndexes;
import java.util.List;
import java.util.StringJoiner;

/** What the detachments of tables and collections have in common. */
final class DetachCommands {
  private DetachCommands() {}

  /** Applies {@code change}, and returns the lines that name what has ended with the stores. */
  static String detachStores(AdminOptions options, SchemaChange change, List<StoreName> stores) {
    Catalog catalog = options.call(TwofoldClient::getCatalog);
    options.call(client -> client.changeSchema(change));
    StringJoiner text =
        new StringJoiner(
                "\n  ",
                "\nTwofold no longer has these. Another attachment restores only those that the database defines:\n  ",
                "")
            .setEmptyValue("");
    for (StoreName store : stores) {
      if (!store.existsIn(catalog)) {
        continue;
      }
      for (TableIndexes.Index index : store.getIndexes(catalog).definitions()) {
        text.add("The index of %s: %s".formatted(store, IndexCommands.describeIndex(index)));
      }
      ExpiryPolicy policy = catalog.mapExpiryPolicies().get(store);
      if (policy != null) {
        text.add(ExpiryCommand.describePolicy(store, policy));
      }
    }
    return text.toString();
  }
}
