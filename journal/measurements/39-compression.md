# Compression

## Problem

Kafka producers send batches compressed with gzip, snappy, lz4 or zstd, and JSON events might need less disk and network.

## Design

The producer compresses a batch, a node stores and sends it unchanged, and each reader decompresses it. The producer's
CRC-32C so still reaches the reader. The leader decompresses once, only to validate, into an array that cannot exceed the
largest uncompressed batch of 17 MiB.

The libraries' streams were not used, except for gzip. The LZ4 frame stream allocates two whole blocks, at least 128 KiB, for
batches that typically hold a few KiB. The snappy stream allocates whatever length a block declares. The zstd stream
allocates the window that a frame declares, which single-call decompression does not need. `CompressionTest` checks each
codec in both directions against Kafka's client, also with every single bit flipped.

## Measurements

`peak` with JSON events, 22 s, one run each. The benchmark's cores are those of 60 producers and 12 readers.

| Codec | Ratio on disk | Append p99, ms | Delivery p99, ms | Node cores | Benchmark cores |
| --- | --- | --- | --- | --- | --- |
| none | 1 | 7.1 | 9.6 | 5.5 | 4.8 |
| lz4 | 1.8 | 11.7 | 16.3 | 5.3 | 5.6 |
| zstd, level 1 | 3.1 | 10.1 | 248 | 5.1 | 13.4 |

Neither lowers latency where disk and network have room, and zstd costs each reader about 0.7 cores, because batches of a
few records pay its setup often. So the default is none, and `ClientOptions.compression` serves those short of bandwidth.
