# A million servers, with threads and shedding

## The questions

Each was written before its machines were borrowed.

1. Does one quiet machine of 32 cores hold 240,000 living servers of gauges with 20,000 queries at 99.5% usable, and where does the time go?
   The machine on which the code is written is too busy to say.
2. That machine was too slow to play them. With cores of their own, do four coordinators of eight cores hold that quarter of the million, through the loss of one and an outage of the catalog? What is then the busiest thread's work?
3. What do the lighter thread and the pacing of puts change for that quarter? It ran on the machines of a run of series.
4. Does the whole million keep answering, where [it collapsed](a-million-living-servers.md) at 15,000 queries, and how many of 50,000 do 16 coordinators admit? The quarter cannot show the work that each coordinator does for the whole fleet.
