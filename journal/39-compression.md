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
