/** Reads, validates and writes a cluster's configuration file. Runs on the caller's thread. */
@NullMarked
package io.twofold.configuration;

import org.jspecify.annotations.NullMarked;
