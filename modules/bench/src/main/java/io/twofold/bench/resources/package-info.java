/** Samples what the generator and the local nodes use, each process on a thread of its own. */
@NullMarked
package io.twofold.bench.resources;

import org.jspecify.annotations.NullMarked;
