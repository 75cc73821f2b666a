/** Random faults of hosts, disks and links, within the limits under which the promises hold. */
@NullMarked
package io.tidemark.simulation.fault;

import org.jspecify.annotations.NullMarked;
