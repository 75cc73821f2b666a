package io.tidemark.bench.scale;

import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * What one process of a run has measured.
 *
 * @param result the keys of {@code tidemark bench}; an empty object if the process generated no load
 * @param latencies the compressed histogram of its append latencies; empty if it generated no load
 * @param loaded the use of its machine's nodes during the measured interval of the load
 * @param idle their use after the load
 */
record ProcessReport(int logCount, JsonNode result, byte[] latencies, List<NodeMeter.Usage> loaded,
    List<NodeMeter.Usage> idle) {}
