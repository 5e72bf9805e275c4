# Bug 5553: the guides did not work as written

**Found by** an independent test of the guides.

**Symptom.** The autoscaling guide's image was refused by the manual's own cluster. In 5556, the tutorial's config lost the agent's `state_dir`. In 5557, the help of `metric add` called a value outside the range unknown.

**Cause.** The examples lacked the pinned `region`. Only a line of the package's config set the folder. The help was out of date.

**Mend.** The examples have the label, `state_dir` defaults to the unit's `STATE_DIRECTORY`, and the help says that such a value counts.

**Cost.** An agent whose unit has a state directory now keeps its state there unasked.

**Test.** `GuidesTest`.
