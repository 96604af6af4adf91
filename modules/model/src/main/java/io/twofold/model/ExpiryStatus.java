package io.twofold.model;

/**
 * The policy of a table or collection, and the progress that its shards' leaders report.
 *
 * @param scannedCount the records that the latest passes have examined so far
 * @param deletedCount the records deleted under the policy; a change of leader may lose a few
 * @param sweptUntilMs every shard has completed a pass that began at this Unix time or later; 0 if
 *     one has not, or does not report
 */
public record ExpiryStatus(
    StoreName store,
    ExpiryPolicy policy,
    long scannedCount,
    long deletedCount,
    long sweptUntilMs) {}
