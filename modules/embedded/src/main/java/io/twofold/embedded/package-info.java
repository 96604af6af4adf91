/** A cluster for an application's tests. Start at {@link io.twofold.embedded.EmbeddedTwofold}. */
@NullMarked
package io.twofold.embedded;

import org.jspecify.annotations.NullMarked;
