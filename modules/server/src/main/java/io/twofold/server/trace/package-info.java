/** The export of traces. */
@NullMarked
package io.twofold.server.trace;

import org.jspecify.annotations.NullMarked;
