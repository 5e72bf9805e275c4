# Bug 1893: *End* deleted a window that the user had not seen

Found by an independent test of the console.

**How it showed.** A window that was replaced while the confirmation was open was deleted.

**Cause.** A write named the sequence of the latest reply of any kind.

**Fix.** Each reply keeps its own sequence, and a write has no default. Ending a window, retiring a server and confirming retirements name that of the reply from which the button was drawn.

**Test.** In `console.test.js`, "ending a window spares one that has since replaced it".

**Cost.** None.
