# Cheaper answers

## The problem

With 60,000 living servers of series and 6,000 queries, answering took 27% of a coordinator's thread at `0c237e072`, although up to two thirds of the queries were shed.
With 6,000 servers it took 51%.

## A watcher as the home

Each of four coordinators answered 3,200 queries, of which its clients watched 1,500. A coordinator whose clients want a query now offers to be its home.
