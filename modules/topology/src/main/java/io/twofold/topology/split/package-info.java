/** The splits of shards as the metadata records them. The code is pure, and runs on any thread. */
@NullMarked
package io.twofold.topology.split;

import org.jspecify.annotations.NullMarked;
