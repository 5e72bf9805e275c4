# A round of speed

## Questions for separate machines

Each was written before the machines were borrowed. One machine of 32 cores cannot answer them, since its fleet takes the cores that a coordinator needs in a burst, and a million servers do not fit.

1. When one of four coordinators is killed in the surge, at 60,000 servers of series, what do the other three spend their time on, and how soon are answers usable again? That takes 17 machines.
2. With a million living servers of gauges, where does each of 16 real coordinators spend its time? That takes 53 machines.
3. After each large change, what is the answer to those two, and to the first with 240,000 servers of gauges?
4. Over `planet`'s links, with its faults, are 60,000 servers of series 99.9% usable? That takes 23 machines.
