# Bug 1142: a check of the audit compares backups that now hold episodes

Found by the independent check of the promises, with real processes.

This is a fault of the check, and has yet to be mended.

**How it shows.** `refused_attacks_change_nothing` failed in the attacks of seeds 9308 and 9315. It compares two backups, which hold open episodes since [bug 1031](README.md#bugs), and alerts had fired between them.
