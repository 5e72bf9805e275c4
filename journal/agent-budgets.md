# One expression against an agent's others

## The problem

All of an agent's expressions are evaluated in turn, under one lock. Reading the code for relatives of the attacks on coordinators showed two ways in which one
write token could make everyone's queries of series unknown, on every server.

- **Memory was charged to selectors.** Ten expressions of 60 parts over a popular metric made that selector the largest, so it was given up, and with it an honest `sum(x)`.
  `largeExpressionsDoNotTakeASelectorAwayFromASmallOne` fails at 96d8d71b.
- **Time was not charged at all.** A pattern of 1,000 instructions over 5,000 values of 1,000 characters may take 5 billion steps, whenever the list of series changes.

## The options

The agent does not know whose an expression is, so it can be fair only among expressions. Only the last option was built.

| option | why not |
| --- | --- |
| Refuse costly patterns when the query is put. | The cost depends on each server's labels, and its upper bound is a hundred times what honest patterns take. |
| Limit each expression by the clock. | A starved or paused host would suspend honest expressions. |
| Give each expression a fixed number of steps. | An honest expression can need over a million, and 128 that each take that many hold the lock for seconds. |
| **chosen:** one budget of steps, of which each expression in turn may take half of what is left | |

Older expressions go first, so a new one cannot harm them. One that overruns is suspended for as long as half an equal share takes to repay what it spent. So all the suspended together use at most half
of the rate, and an honest one that found the budget nearly empty tries again almost at once. Half of the budget is reserved for expressions that have had a value. Memory is judged by expression too: the newest that holds over an equal share is suspended, and a suspended expression's nodes stay if another uses them.

## What it does

With 128 hostile patterns over 1,000 series that all change at every scrape, an older expression was known at every scrape. One that came after all 128 was known from the 32nd scrape on.
I had guessed 20: the hostile ones that are cut off early have spent little, so they come back soon, and it takes a while until each has had a large share to waste.
The test keeps 32 of them, to be quick. Sixty scrapes took about 15 s of a busy machine, so such an attack can take a fifth of a core or so while it lasts.

That run was before the reserve. A review of the first version showed that it suspended the *largest* expression, which an attacker can arrange to be the victim's, and that it charged
neither arithmetic nor the labels that `label_replace` makes. History is now charged as it grows, and not at its most, which also lets short windows hold more series.

A token that keeps putting new hostile queries could still delay other new expressions, until [bug 1642](bugs/bug-1642-token-crowds-out-others.md).
