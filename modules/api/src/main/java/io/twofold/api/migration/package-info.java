/** Reads the parts of a stored catalog that only earlier releases wrote. Runs on any thread. */
@NullMarked
package io.twofold.api.migration;

import org.jspecify.annotations.NullMarked;
