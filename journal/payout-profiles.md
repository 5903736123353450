# Profiles, and rules instead of cases for payout files

## The problem

The reader had about 100 regular expressions and 42 bug reports. It signed rows in EUR below `USD payouts`, and `12,3333,` as 12.00.
Yet it read no real export without an edit of the file.
