/** The names and the encodings of an archive's objects (B3). Access to the store blocks. */
package io.twofold.archive.format;
