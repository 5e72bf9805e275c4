# Bug 1652: answers expire before the next arrives

**Open.** With 60,000 changing servers of series and no fault, clients have no current answer for 1.6 to 2.7% of the time. Have programs wait for the next answer.

Found by a review of the documents and the journal. [a-thousand-small-machines](../a-thousand-small-machines.md) has what is known of it.

**Test.** No short, deterministic test can show it. It has been seen only with busy coordinators, and computing takes no time in the simulation. To pause a coordinator there would be to add a fault. `./leeway bench --series --living --sources 60000 --queries 5000 --seed 44012` showed it.
