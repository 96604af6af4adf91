/** Exports a restore point of an archive as Parquet or JSON Lines. Every call blocks. */
@NullMarked
package io.twofold.transfer.export;

import org.jspecify.annotations.NullMarked;
