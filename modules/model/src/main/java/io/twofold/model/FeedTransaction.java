package io.twofold.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A committed transaction or a schema change in the change feed.
 *
 * @param position unique in the feed, whose order is that of these strings
 * @param catalogVersion the version of the schemas under which the last write was validated, or
 *     that the schema change made
 * @param operations the writes, in request order
 * @param schemaChange if present, there are no operations, and the id is not a transaction's
 */
public record FeedTransaction(
    String id,
    Instant commitTime,
    String position,
    long catalogVersion,
    List<Operation> operations,
    @Nullable SchemaChange schemaChange) {}
