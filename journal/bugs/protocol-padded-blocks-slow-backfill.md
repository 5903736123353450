# One party slowed a backfill by padding block records

Status: fixed. Rank 2.

**Found by** a model that tested the system.

**How it showed.** A faulty peer answered each request with one valid block whose certificate was 256 KiB of zeros. 61 MiB of blocks took 32 and 37 s instead of 9 and 10 s, and no warning named the peer.

**Cause.** The store dropped an invalid certificate without an error, and counted its bytes. The response seemed full, so the peer kept its rank, and the requests to all peers shrank to one block.

**Fix.** A record is false if its certificate exceeds 512 bytes, or if it is larger than its header and uncompressed envelopes explain. The second bound covers the skippable frames of the old record format. The sender is logged and ranks last. The size of the next requests follows the canonical encoding of the received blocks.

**Test.** `TestPaddedBlockRecordIsRejected` and `TestPaddingDoesNotCountAsReceivedBytes`.
