package io.twofold.model;

import java.time.Instant;
import java.util.List;

/**
 * A committed transaction in the change feed.
 *
 * @param position unique in the feed, whose order is that of these strings
 * @param catalogVersion the version of the schemas under which the last write was validated
 * @param operations the writes, in request order
 */
public record FeedTransaction(
    String id,
    Instant commitTime,
    String position,
    long catalogVersion,
    List<Operation> operations) {}
