# Bug 6102: just after a cut, an answer named as unheard a zone whose partial had come

*Open.*

**Found by** the simulation, at 6d9a00901. It broke `TrueUnheardZones`.

    ./leeway simulate --seed 5 --hardship CHURN,CUT_REGIONS,LONG_FAULTS

**How it shows.** A cut healed, and a peer sent a coordinator its partial for a beat that was 2 s old, by an amended roster. An answer for that beat, 0.1 s later, was unavailable and still named that partial's zone as unheard. Its interval was not wrong.

**Cause.** It was not traced. The seed passes without [the fingerprints](../positions-name-their-history.md) and the mends that came with them, but those change the whole run, and none touches the counting of partials.
A guess is that the coordinator set the partial aside, since it learned the amendments of that roster only afterwards.

**Test.** There is none, since a seed's run changes with the code.
