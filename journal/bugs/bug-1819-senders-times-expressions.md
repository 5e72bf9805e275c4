# Bug 1819: many senders and many expressions filled the heap

Found by an independent test of the agent's inputs.

**How it showed.** 300 OTLP senders and 1,500 rates of absent metrics killed the daemon.

**Cause.** Each leaf had a window for each feed, and only series were charged.

**Fix.** Beyond 12,000 windows, a leaf gets one only when the feed may have its metric. Such a window is charged for its objects and its times too. Windows are made as each leaf is evaluated, so the limit acts before the next are made. After 32 suspensions in one evaluation, new expressions of that metric are put off untried, since suspending 4,000 one by one took 34 s.

**Test.** `HeapTest`.

**Cost.** A window takes 100 to 240 more of the 4 million numbers. On an agent with over 12,000 windows, one over 15 minutes has to fill when its metric first appears, and a restart makes absent metrics unknown for a window.
