# The console

**Problem.** A dashboard is where "never silently wrong" is easiest to break: a page that stops hearing from its
server goes on showing the last number. It must also stay quick with 5,000 queries, and need no build step.

## Drawn from the data, five times a second

Updating the page when an event comes leaves it stale when none does. So every view is a function of the data and the
time, and is run every 200 ms. An answer is drawn only if it will outlive the next drawing. A small function patches the
differences into the page, so text can be selected and buttons pressed. A framework would have meant a build step or
a vendored copy, for that one function.

Expiry is judged by the coordinator's clock. Heartbeats carry it, but one that was delayed makes the time seem earlier,
which is the unsafe side. The `Leeway-Now-Us` of a reply, plus all the time since its request left, errs late.

## Only what is in view

Watching all of 5,000 queries is 2,800 events a second for each open tab. The list draws about twenty rows and
watches those, reopening the stream when scrolling pauses. Filtering by status then needs what the page has not watched,
hence `/v1/unbounded`, which is asked only while a filter is on.

Measured once, in headless Chromium on a busy machine, with 5,005 queries on 6,000 sources: the first answers were on the
screen 1.3 s after asking for the page, the page's thread was 7% busy at rest with a 7 MB heap, and scrolling 300 px a
frame took 17 ms a frame at the median and 26 ms at the 99th percentile.

## What it does not do

- **Fail over.** That needs cross-origin requests, and a policy that names every coordinator. It links to the others.
- **Add up the cluster's traffic.** Coordinators would have to tell each other their counters. Each shows its own against
  its own sources, and zones are balanced, so the shares are alike.

## Wrong guesses

- Two significant digits of margin seemed enough. Rounded outwards, a bounded `within 0.05` then read "± 0.051".
  Answers are now shown to a hundredth of their bound.
- The traffic chart began linear. With reports at 0.35% and the floor at 11% of streaming, two lines lay on the axis.
- A bug in one view left the rest of the page standing with old answers on it. A drawing that fails now hides them all.
- A server that never moves is never passed on again, so the coordinator never learns its noise. It gets no dot.
