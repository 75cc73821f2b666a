/** Random users of one log, each of which works through the production client. */
@NullMarked
package io.tidemark.simulation.workload;

import org.jspecify.annotations.NullMarked;
