/**
 * Encodes requests and replies straight from the model to the bytes of {@code twofold.proto}, and
 * back, without the generated classes in between. See journal/client-and-server.md for the gain. A
 * node reads requests in place instead, through a {@link io.twofold.api.wire.RequestView}.
 *
 * <p>The numbers here are the field numbers of that file, and a test compares the two. Nothing here
 * is shared between threads.
 */
@NullMarked
package io.twofold.api.wire;

import org.jspecify.annotations.NullMarked;
