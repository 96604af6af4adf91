/** Translates JSON values and edits to BSON and back. Everything here is thread-safe. */
@NullMarked
package io.twofold.mongodb.bson;

import org.jspecify.annotations.NullMarked;
