#!/usr/bin/env bash
# A log accepts a producer's second batch without its first, which librdkafka then reports as delivered.
# RACE: no election may move the leaders meanwhile. CONTROL=1 awaits the first delivery.
FIRST_BATCH=1 exec "$(dirname "$0")/librdkafka-confirms-refused-batch.py"
