package io.twofold.cli.admin;

import io.twofold.cli.ClusterOption;
import io.twofold.cli.OutputOption;
import io.twofold.client.TwofoldClient;
import io.twofold.configuration.CommandException;
import io.twofold.model.Catalog;
import io.twofold.model.KeyType;
import io.twofold.model.SchemaChange;
import io.twofold.model.StoreName;
import io.twofold.server.json.CollectionJson;
import io.twofold.server.json.SchemaJson;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code twofold collection}. */
@Command(
    name = "collection",
    description = "List, create, index, attach, detach and drop collections of documents.")
public final class CollectionCommand {
  private static final String KEY_TYPE_HELP =
      "The type of its _ids in MongoDB: string, object_id, integer or long. Default: ";
  private static final String COLLECTION_HELP = "The collection's name.";
  private static final String INDEX_HELP = "The index's name.";

  @Command(name = "list", description = "List the collections. A collection has no schema.")
  void listCollections(@Mixin AdminOptions options) {
    Catalog catalog = options.call(TwofoldClient::getCatalog);
    TextTable text = new TextTable("COLLECTION", "KEY TYPE");
    catalog
        .collections()
        .values()
        .forEach(each -> text.addRow(each.name(), each.keyType().getLabel()));
    options.print(CollectionJson.encodeCollections(catalog), text.format());
  }

  @Command(name = "create", description = "Create a collection, unless it exists.")
  void createCollection(
      @Parameters(paramLabel = "COLLECTION", description = COLLECTION_HELP) String name,
      @Option(names = "--key-type", paramLabel = "TYPE", description = KEY_TYPE_HELP + "string.")
          @Nullable String keyType,
      @Mixin AdminOptions options) {
    SchemaChange change =
        new SchemaChange.CreateCollection(
            name, keyType == null ? KeyType.STRING : KeyType.parseLabel(keyType));
    options.call(client -> client.changeSchema(change));
    options.print(SchemaJson.encodeName(name), "Collection " + name + " exists");
  }

  @Command(
      name = "attach",
      description =
          "Take over an existing MongoDB collection. Other programs must then only read it.")
  void attachCollection(
      @Parameters(paramLabel = "COLLECTION", description = COLLECTION_HELP) String name,
      @Option(
              names = "--key-type",
              paramLabel = "TYPE",
              description = KEY_TYPE_HELP + "that of its documents.")
          @Nullable String keyType,
      @Option(
              names = "--alter",
              description =
                  "Make its unique indexes non-unique in MongoDB, and enforce them in Twofold until the detachment.")
          boolean mayAlter,
      @Mixin AdminOptions options) {
    SchemaChange change =
        CollectionJson.createAttachment(
            name, keyType == null ? null : KeyType.parseLabel(keyType), mayAlter);
    options.call(client -> client.changeSchema(change));
    options.print(SchemaJson.encodeName(name), "Attached collection " + name);
  }

  @Command(
      name = "detach",
      description = "Hand a collection back to its owner in MongoDB, with all committed documents.")
  void detachCollection(
      @Parameters(paramLabel = "COLLECTION", description = COLLECTION_HELP) String name,
      @Mixin AdminOptions options) {
    String notice =
        DetachCommands.detachStores(
            options,
            new SchemaChange.DetachCollection(name),
            List.of(StoreName.ofCollection(name)));
    options.print(SchemaJson.encodeName(name), "Detached collection " + name + notice);
  }

  @Command(
      name = "add-index",
      description = "Add an index while the collection is in use, and wait until it serves.")
  void addIndex(
      @Parameters(index = "0", paramLabel = "COLLECTION", description = COLLECTION_HELP)
          String collection,
      @Parameters(index = "1", paramLabel = "INDEX", description = INDEX_HELP) String name,
      @Parameters(
              index = "2..*",
              arity = "1..*",
              paramLabel = "PATH",
              description = "Its JSON Pointers, in order, such as /driver/id.")
          List<String> paths,
      @Option(
              names = "--unique",
              description = "Abort a write that gives two documents the same values.")
          boolean isUnique,
      @Mixin AdminOptions options) {
    IndexCommands.changeIndex(
        options, new SchemaChange.AddCollectionIndex(collection, name, paths, isUnique));
  }

  @Command(name = "drop-index", description = "Delete an index. The documents stay.")
  void dropIndex(
      @Parameters(paramLabel = "COLLECTION", description = COLLECTION_HELP) String collection,
      @Parameters(paramLabel = "INDEX", description = INDEX_HELP) String name,
      @Mixin AdminOptions options) {
    IndexCommands.changeIndex(options, new SchemaChange.DropCollectionIndex(collection, name));
  }

  @Command(name = "list-indexes", description = "List a collection's indexes.")
  void listIndexes(
      @Parameters(paramLabel = "COLLECTION", description = COLLECTION_HELP) String name,
      @Mixin AdminOptions options) {
    IndexCommands.listIndexes(options, StoreName.ofCollection(name));
  }

  @Command(name = "set-expiry", description = "Delete each document a period after its last write.")
  void setExpiry(
      @Parameters(paramLabel = "COLLECTION", description = COLLECTION_HELP) String name,
      @Option(
              names = "--after",
              required = true,
              paramLabel = "DURATION",
              description = ExpiryCommand.AFTER_HELP)
          String after,
      @Mixin AdminOptions options) {
    ExpiryCommand.setPolicy(options, StoreName.ofCollection(name), null, after);
  }

  @Command(
      name = "set-tiering",
      description = "Move each document to the cold tier a period after its last write.")
  void setTiering(
      @Parameters(paramLabel = "COLLECTION", description = COLLECTION_HELP) String name,
      @Option(
              names = "--after",
              required = true,
              paramLabel = "DURATION",
              description = "A period such as 7d, or none to recall the documents.")
          String after,
      @Mixin ClusterOption cluster,
      @Mixin OutputOption output) {
    ColdCommand.callAndPrint(cluster, output, cold -> cold.setTiering(name, after, null));
  }

  @Command(name = "drop", description = "Delete a collection and all of its documents.")
  void dropCollection(
      @Parameters(paramLabel = "COLLECTION", description = COLLECTION_HELP) String name,
      @Option(names = "--yes", description = "Confirm the deletion.") boolean isConfirmed,
      @Mixin AdminOptions options) {
    if (!isConfirmed) {
      throw new CommandException(
          "dropping collection " + name + " deletes its documents; add --yes to confirm");
    }
    options.call(client -> client.changeSchema(new SchemaChange.DropCollection(name)));
    options.print(SchemaJson.encodeName(name), "Dropped collection " + name);
  }
}
