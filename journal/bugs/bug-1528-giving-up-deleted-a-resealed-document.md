# Bug 1528: `give-up` deleted a long document that had only been sealed afresh

**Fixed.** Found by a test of the operator's tools, made within the project. Most disks went back to before a removal. `export` called an unchanged long document missing, and `give-up` deleted it as `older`, or as `lost` if no versions are kept.

**Cause.** Sealing it afresh is a put, and so gives it a new serial. Only the serial said whether earlier bytes were current.

**Fix.** An earlier row counts too if its stub has the present one's fingerprint. That may be only a writer's word, so the document is read, packed and sealed under the newest keys, which checks it. It then gets a new row.

**What is left.** The text of such a PDF has no fingerprint. If its stripe is lost too, it is still called `older`.

**Test.** The case 1528, also with `none` and `chunks`.
