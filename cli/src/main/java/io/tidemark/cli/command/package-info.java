/** What all commands share: base classes, common options, output and the reporting of failures. */
@NullMarked
package io.tidemark.cli.command;

import org.jspecify.annotations.NullMarked;
