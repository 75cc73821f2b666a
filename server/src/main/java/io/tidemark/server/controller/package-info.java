/**
 * The controller, which runs on the leader of the metadata log: it places logs, divides the disks between them,
 * replaces replicas and spreads leaders. It stores nothing but what it writes to the metadata log.
 */
@NullMarked
package io.tidemark.server.controller;

import org.jspecify.annotations.NullMarked;
