package io.twofold.document.external;

import io.twofold.model.KeyType;
import io.twofold.model.SchemaChange;
import java.util.List;

/**
 * What the catalog and the shards need to take over an existing collection.
 *
 * @param uniqueIndexes the constraints that the database suspends once the catalog has them
 */
public record CollectionAttachment(
    KeyType keyType, List<SchemaChange.AddCollectionIndex> uniqueIndexes, boolean needsDryRuns) {}
