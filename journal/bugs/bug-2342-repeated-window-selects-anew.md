# Bug 2342: the manual did not say that a repeated window selects its servers anew

Found by an independent test of alerts, with real processes.

**How it showed.** A window of `{version="1"}` was started again to extend it. That ended it for a server which the deploy had since given `version="2"`, and it paged.

**Cause.** Starting a window again replaces it, as the manual says. The manual also said that this extends it, and did not mention the selector.

**Fix.** The manual now does, and the product is unchanged. To keep the earlier servers would break the promised replacement: a script that repeats `{state="draining"}` would hide every server that had ever drained, and lose their pages.
