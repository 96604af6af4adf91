/**
 * The segments of the cold tier, which hold the bodies of old documents in an object store. See
 * docs/internals/cold-tier.md. {@link io.twofold.document.cold.SegmentReader} needs no cluster.
 */
@NullMarked
package io.twofold.document.cold;

import org.jspecify.annotations.NullMarked;
