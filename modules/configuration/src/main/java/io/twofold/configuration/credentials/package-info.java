/** A cluster's certificates, tokens and database URLs. Runs on the caller's thread. */
@NullMarked
package io.twofold.configuration.credentials;

import org.jspecify.annotations.NullMarked;
