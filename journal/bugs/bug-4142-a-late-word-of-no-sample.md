# Bug 4142: a wait left out a beat on a late word that no client was told

**Symptom.** `leeway simulate --seed 300` failed `TrueAlerts`: an alert with `for 1s every 450ms` fired at its second instant after its only server had restarted.

**Cause.** The server was silent at a beat, and two later instants had been answered when its new agent said that it had had no sample then. That made the beat unsampled, which only pauses a wait, but no answer could say so any more.
Clients had been told that it was unseen, after which the condition must hold anew.

**Mend.** A beat that was paused and has been overtaken stays unseen, as the manual's "said at the time" has it. `AlertHistoryTest` has the case.
