# Bug 1894: a save's late reply threw away typing

Found by an independent test of the console.

**How it showed.** The reply closed whichever editor was open by then, with whatever had been typed since.

**Cause.** A save did not check that its dialog and its text were still there.

**Fix.** A reply acts only on the dialog that it began in, and closes it only if the text is unchanged. Confirmations follow the same rule.

**Test.** In `console.test.js`, "a late reply to a save leaves the next draft alone" and "what is typed during a save stays, and can be saved".

**Cost.** A save that fails after *Cancel* is not reported.
