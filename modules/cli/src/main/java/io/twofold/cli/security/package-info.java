/** The commands that issue a cluster's certificates and tokens. Runs on the main thread. */
@NullMarked
package io.twofold.cli.security;

import org.jspecify.annotations.NullMarked;
