# Bug 312: a reload emptied every window

Found by the reviews of the agent and of the limits that the documents admitted that examined bbc28c73.

**How it showed.** After a comment was added to the config, the server was missing for a whole window, and an alert with a tolerance was clear meanwhile.

**Cause.** A reload replaced the whole daemon.

**Fix.** `Daemon.reload` keeps each input whose settings are equal, with its feeds. It keeps the agent too, unless the relays, keys, limits, gauges or clock
change. A new agent then takes over the old one's series, expressions and gauges (`Agent.restartWith`). Windows start again only where their series change: for
a changed input, over declared gauges if the set of those changes, and everywhere if the server's labels or the sampling do. Such a server is missing meanwhile,
as after a restart.

**Test.** `DaemonTest.aReloadKeepsTheWindowsOfTheInputsThatItDoesNotChange`.

**Cost.** None.

**Attack.** A later change of tests had switched this fix off by mistake, so that its test failed. It is restored. A review of a reload that fails at each of
its steps found nothing, and real daemons kept their windows.

**A second review** checked that the restored code is exactly what had been switched off. No other commit of this round that replaced a check changed a file outside the tests, the test tools and the journal.
