# What grew in the soak

In a soak of 30 minutes, 400 clients grew by 31 MB and 6,000 agents by 2 MB. We repeated its first ten minutes on 4 cores,
and compared `jcmd PID GC.class_histogram` at 140 s and 580 s:

    ./leeway bench --sources 6000 --queries 2000 --seconds 600 --faults --churn --seed 9

- **Notices.** Each watch kept its last 1,024, to recognise one that comes on two streams. But streams overlap for seconds,
  so a watch now forgets a notice after 15 s. All the watches together then held about 1,200 to 1,700 at every look.
- **TLS sessions.** We took the notices for the whole story, and were wrong: the clients still grew by 4.4 MB. The JDK keeps
  20,000 sessions for a day, and each failover made more. `TlsTrust` now keeps 256, and the growth is 1.1 MB.
- **What is left** is the bench's own row for each write, and the last answer of each deleted query. A client keeps that so
  that an id which is put again cannot go back in time, for at most 200,000 ids.
- **The agents do not leak.** Their process also holds the bench's samples of traffic, 20 a second until the run ends. Those
  grew by 0.56 MB, which is 2 MB in 26 minutes. The agent's own classes stayed flat.

Each figure is from one run.
