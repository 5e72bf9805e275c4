# Bug 6032: `query add` undid another's change of labels

**Found by** an independent test of the clients.

**Symptom.** The command's first coordinator hung between its read and its put. Another client changed a label meanwhile, and the command put the old one back and exited with 0.

**Cause.** It read the labels, and then made a plain put, which takes the new sequence after a `stale_write` and sends the same body. `metric add` did so with the unit.

**Mend.** Both go through `Requests.update`, which names the sequence from before its read, and reads again if the write is stale.

**Cost.** A client's first update reads twice, since a write that named no sequence would cost another token its turn.

**Test.** `TruthfulCommandsTest.aNewTextKeepsLabelsThatChangeAfterTheyWereRead` and `TruthfulCommandsTest.aNewRangeKeepsAUnitThatChangesAfterItWasRead`.
