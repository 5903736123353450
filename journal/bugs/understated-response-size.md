# A client could read large messages at the price of small ones

Status: fixed. Rank 2.

**Found by** the model that [limited repeated reads](reads-have-no-rate.md).

**How it showed.** In a unit test, a client stated no response size, and read 19 MiB of messages in 0.13 s. Each message of 16 KiB cost it 0.7 credits instead of 12. It was not run on real processes.

**Cause.** The first two reads of each position were free of the submitter's rate, whatever their size was.

**Fix.** They are free for up to twice the bytes that the submission has paid for. Further bytes wait for the rate of repeated reads.
Adding the real size to the ticket would have charged nothing, because the client releases the submission right after the read.

**Cost.** The SDK states 1 KiB and twice the mean size of the messages that it read last, so it exceeds the free bytes only when the messages become over four times as large. Each party then serves 16 MiB of such bytes at once, and 2 MiB a second after that.

**Test.** `TestFirstReadsBeyondTheStatedSizeAreLimitedByRate` failed without the fix.
