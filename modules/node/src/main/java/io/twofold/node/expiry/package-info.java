/**
 * Deletes expired rows and documents by ordinary transactions. Each shard's sweeps run on its loop.
 */
@NullMarked
package io.twofold.node.expiry;

import org.jspecify.annotations.NullMarked;
