# Bug 1373: a library does not start if most servers have their pieces and no head

**Open,** and no fix has been tried. Found when the case of bug 1063 failed to set its scene, now and then. It put servers back to their copies from before an upgrade, which have no head files, without waiting for each as the guide does. It now waits.

Eight of ten servers then said "it needs 6, and reaches 9" for good, with three librarians up. `28db192e` does the same. Bug 1030's fix covers only disks that are empty. The case `1373-…` shows it.
