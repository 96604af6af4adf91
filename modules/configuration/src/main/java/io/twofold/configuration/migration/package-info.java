/** Reads the configuration files of earlier releases. */
@NullMarked
package io.twofold.configuration.migration;

import org.jspecify.annotations.NullMarked;
