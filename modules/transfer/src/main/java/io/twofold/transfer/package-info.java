/** Reads and writes the files of exports and imports. Blocks the calling thread. */
@NullMarked
package io.twofold.transfer;

import org.jspecify.annotations.NullMarked;
