# The envelope's frame

## Problem

A payout took 276 bytes on every link, and 63 only after the block store had compressed it. A returning party on 100 Mbit/s
therefore fetched little faster than new payouts arrived. To fetch T seconds of 12,000 payouts/s in T/6 while new ones arrive, a
payout may take at most 140 bytes; for T/10, 89. Compressing each block also cost every replica 2 µs a request, in a serial stage.

## Options

Bytes a request in an envelope of 175, by `go test ./internal/protocol -bench Frame`. "Realistic" payouts have a random UUID, an IBAN
of one of seven countries, a bank, a date, and names and references drawn from short lists, which favours Zstandard.

| Encoding | Bench payouts | Realistic | 230 random bytes | Realistic, envelope of 6 |
|---|--:|--:|--:|--:|
| the signed bytes | 276 | 361 | 269 | 384 |
| Zstandard, fastest level | 62 | 100 | 256 | 181 |
| **packed fields, with salts from a seed** | **59** | **82** | **238** | **108** |

| ns a request, medians of three runs on a quiet machine | Bench payouts | Realistic | 230 random bytes |
|---|--:|--:|--:|
| Zstandard: compress; decompress | 1,500; 300 | 1,910; 340 | 1,890; 75 |
| packed fields: decode | 520 | 690 | 95 |
| packed fields: decode, parse, hash and check by packing again | 1,540 | 2,170 | 560 |
| the same before the check stopped allocating and got an inner loop for letters | 1,810 | 2,380 | 620 |

Zstandard decodes faster. But to exclude padding a replica would have to compress again, with a library whose output may change.

Zstandard lost on bytes, which was not expected: plain field values had been estimated at 135. It also lets a caller test a guess.
With 20 realistic payouts and a 21st whose account the caller chose, the frame had 2,656 bytes if that was another payout's IBAN,
and 2,674 if not. The benchmark and this test are in commit e8032f3, and 92dfa65 removes them. Zstandard was never wired into the
links, because that result excludes it there.

Packed fields save, for a bench payout: the member names and punctuation, about 120 bytes; the second copy of both IDs, 19; the
salt, 16; and half of the remaining text and IDs. Seeded salts would also take 16 bytes off the Zstandard figures.

## Decisions

- **The frame is a function of the signed bytes.** A receiver decodes it, packs the result again and compares. That is the whole
  defence against padding, and old blocks and spools need no second path. It is about a third of the cost of parsing. A strict
  decoder would save that, but must reject every choice that the encoder would not have made, and any gap in it permits padding.
- **A frame may claim at most 90 times its size.** The first version bounded the claim only by 2 MiB, so a submitter could make
  a replica allocate that much for each 100 bytes that it sent.
- **The seed is part of the signed bytes**, as envelope version 2. With the seed only in the frame, a peer could leave it out and
  send the salts, which pads a payout by 16 bytes. Digests are computed as before.
- **No dictionary of words.** "GmbH" and "invoice" would save several bytes on these generators, and nothing that could be
  checked on real payouts. The code lengths come from rough letter frequencies, in seven contexts, and were not tuned afterwards.
- **All digits have codes of one length**, so a size does not depend on the value of an amount or account.
- **Other messages are copied.** The disk no longer compresses them, so repetitive messages that are not payouts take more space than before.
  Compressing them later, a segment at a time, is possible and was not built.

## Disk

A payout takes 154 bytes with the bench's IDs: 62 in the chain, 79 in the log and 13 in the ID index. With a random UUID it took 201,
because S2 cannot shorten hexadecimal digits. The log's records now hold a UUID as 16 bytes, which gives 183.
