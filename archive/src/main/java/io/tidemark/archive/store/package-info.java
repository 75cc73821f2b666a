/** Object stores: an asynchronous interface, a directory and S3. */
@NullMarked
package io.tidemark.archive.store;

import org.jspecify.annotations.NullMarked;
