# One guide for each role

## Problem

The README, the changelog and the pages directly under `docs/`, without those on performance and known issues, had 24,500 words. They were organized by feature, so a backend developer needed
four pages. Rare cases stood beside the first call, and sentences had been shortened until they lost their subjects. One instruction against double payment could not be followed at all.

## Options

| Option | Result |
|---|---|
| Shorten each page where it is. | Not tried again: that had produced the problem. |
| One guide for each role, with rare cases in the runbook and settings in the reference. | Chosen. The same pages now have 18,400 words. About 4,400 words moved to the reference, so the whole manual shrank by only 1,700. Real output and whole sentences took back most of what the cuts saved. |

The runbook grew from 4,500 to 5,600 words. It took over the conflicts and the rejections of payouts, and those needed more words, not fewer.

The reissue rules now depend only on what the backend holds: nothing, a receipt or a cancellation. The earlier third rule also covered exit code 3 of `custody cancel` and the banks' refusals, which a backend
meets only after a conflict. The runbook has those.

## What running the guides found

- The operator's guide never created a blinding secret, so its gateway answered the backend guide's first call with `unavailable`. It now creates one, and signs private payouts.
- No page said what to do after the commonest conflict, an ID that the platform itself has used twice. The only procedure had a bank refuse the platform's own valid payout.
- The approver's output no longer matched the program, because no test compared them. `TestRoleGuides` and `TestOperatorGuide` now require each documented line, apart from times, log positions and random values.
