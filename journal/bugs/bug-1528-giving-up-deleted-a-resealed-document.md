# Bug 1528: `give-up` deleted a long document that had only been sealed afresh

**Fixed.** Found by a test of the operator's tools, made within the project. Most disks went back to before a removal. `export` called an unchanged long document missing, and `give-up` deleted it as `older`, or as `lost` if no versions are kept.

**Cause.** Sealing it afresh is a put, and so gives it a new serial. Only the serial said whether earlier bytes were current.

**Fix.** An earlier row counts too if its stub has the present one's fingerprint. That may be only a writer's word, so the document is read, packed and sealed under the newest keys, which checks it. It then gets a new row.

**The text of such a PDF** has no fingerprint, and was still called `older` if its stripe was lost too. Sealing afresh now takes the text that is there, and not the one that the admin sent back, and it keeps its serial as a short document does.
That does not reach texts that an earlier release sealed afresh: nothing shows that those stayed the same.

**Test.** The case 1528, also with `none`, `chunks` and `pdf`.
