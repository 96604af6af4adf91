/**
 * A replica's part of each cut: its leased view, settled and read without locks. Runs on the
 * replica's event loop, and decodes values on a worker.
 */
@NullMarked
package io.twofold.snapshot.view;

import org.jspecify.annotations.NullMarked;
