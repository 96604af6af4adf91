/** Converts documents that earlier releases wrote. Runs on any thread. */
@NullMarked
package io.twofold.mongodb.migration;

import org.jspecify.annotations.NullMarked;
