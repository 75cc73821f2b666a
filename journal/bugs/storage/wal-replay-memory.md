# Replay of a full write-ahead log nearly exhausted the heap

Found by a model-run measurement: 927 MiB of a 1 GiB heap. Startup kept several objects for every logged entry of all eight files.

**Fix.** The files are parsed one at a time, and their frames are packed into chunks of 32 KiB. Only the entries after a replica's
tail become objects.

**Test.** None in the build. With 128 MiB of 108-byte entries, the heap after startup fell from 320 MiB to 117 MiB.
