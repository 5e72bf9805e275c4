# Bug 3880: a second `apply` of the same file edited the readers of recorded names

**Symptom.** Applying Sloth's rules twice made four changes the second time. Each alert was rewritten to read the servers' series of its recorded names too, which ends its pages.

**Cause.** `apply` asks which names servers give, by the label values of `__name__`. Since dashboards could select recorded names, that list has had those too. So after the first `apply`, every
recorded name seemed to be exported. A reader with an `else` hid this, and only those that are too long for one showed it. The tests of `apply` have a stub for that list.

**Mend.** The client asks with `recorded=false`. `HistoryApiTest` checks the list.
