# Writes whose acknowledgement waits

## The problem

A region that is cut off cannot learn of a write. If it goes on answering, it may call an answer bounded by a query that a client has been told is replaced.
So either its answers stop, as they did, or the acknowledgement waits. The loss of a single host must never make it wait.

## The options

| before a write is acknowledged | why, or why not |
| --- | --- |
| nothing, and answers name the old revision | It is not honest once a tighter bound is acknowledged. |
| a lease that each coordinator holds runs out | A region needs hours, so every dead coordinator would block writes for hours. |
| every coordinator has applied it | One dead coordinator would block every write. |
| every coordinator has applied it, or a relay that the region must ask requires it | **Built.** [The argument](../docs/internals/soundness.md#the-argument) has the rules, and [the manual](../docs/api.md#pending-writes) what users see. |
