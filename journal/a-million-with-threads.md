# A million servers, with threads and shedding

## The questions

Each was written before its machines were borrowed.

1. Does one quiet machine of 32 cores hold 240,000 living servers of gauges with 20,000 queries at 99.5% usable, and where does the time go?
   The machine on which the code is written is too busy to say.
