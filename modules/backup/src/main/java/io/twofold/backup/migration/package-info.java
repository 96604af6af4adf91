/** Recognizes the backups of earlier releases. Runs on any thread. */
@NullMarked
package io.twofold.backup.migration;

import org.jspecify.annotations.NullMarked;
