/**
 * Translates JSON text to BSON and back. The text of a BSON value parses to the same type and
 * value, so reads, edits and backups need only the text. Everything here is thread-safe.
 */
@NullMarked
package io.twofold.mongodb.bson;

import org.jspecify.annotations.NullMarked;
