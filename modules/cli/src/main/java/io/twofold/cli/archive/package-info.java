/** The commands of the archive, and the restore from it. They run on the command's thread. */
package io.twofold.cli.archive;
