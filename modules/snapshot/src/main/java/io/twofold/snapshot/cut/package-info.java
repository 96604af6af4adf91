/**
 * Takes cuts. A cut is one view of every shard such that all of them agree on the set of committed
 * transactions; {@link io.twofold.snapshot.cut.CutDriver} has the argument. Runs on one event loop
 * of each node.
 */
@NullMarked
package io.twofold.snapshot.cut;

import org.jspecify.annotations.NullMarked;
