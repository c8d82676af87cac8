# Bug 523: Quote passed dissents off as the court's words, and one holding as a concurrence

**Fixed:** [Quote no longer guesses](../decisions/quoting.md), and says "opinion not identified" unless a printed head is certain. The rest of this entry is what came before.

The Supreme Court's heads are read rightly, and some of other courts. What is left is at the end.

**How it showed.** Found by a tester of the clients, in a review made within the project, apart from the code. In real opinions, about 300 of 4,022 pages that are not the Court's were quoted with no remark. One page of the Court's was given to a judge whom its first line cited.

**The cause.** The heads `Opinion of THOMAS, J.` and `JJ., dissenting` were not known, and the characters that are taken for the head reach into the body.

**The fix.** Those heads are known, and what stands in parentheses is passed over. A head that was printed over another, and so has its words shuffled, gives "separate opinion".
Of 4,023 pages of real opinions as text, 344 gain a remark, and only that one page loses it. The four that have neither a remark nor the Court's head are its appendices.

**Test.** "A quotation is attributed by its page's running head, and not by what the body cites", in [`reading.test.ts`](../../web/room/test/reading.test.ts). It tries a function that is new, so it was not run without the fix. The figures above compare the old rule with the new.

**Cost.** None. A page with no running head is still quoted with no remark.

**Tried again.** A tester of the fixes, in a review made within the project, apart from the code, wrote heads after those of other courts, and found what this fix had brought in. `Opinion by Watts, J.` was marked as separate, `(Madsen, J., dissenting)` lost its remark, and a body that spoke of "the opinion of Stevens, J." was given to him.
Now a parenthesis is passed over only if it is closed, and is not a line of its own on a page without the Court's head. "opinion of" in lower case counts only after "Appendix". `Dissenting Opinion by Justice Liu` is known too.
"Another court's head, and a judge whom the body names, do not change whose words are quoted" was seen to fail without that. The tester's cases pass in Chromium, and none of 4,880 pages of real opinions changes. Other forms of head may still be unknown.

**And again.** Another tester of the fixes, in a review made within the project, apart from the code, found that `Dissenting Opinion by Watts, J.` and `No. 98765-4 (Madsen, J., dissenting)` had lost their remarks, and that a citation's last line was taken for a head. Names with accents or a hyphen had never been read whole.
Now an opinion that is labelled as separate is marked, and a name may have any letters. A parenthesis is a head only if no citation comes before it, and it has a line of its own or ends the docket number's. `Opinion and Order` above a judge's name is no longer taken for a shuffled head.
"A separate opinion is marked however its judge is spelled…" and "The court's words are not given to a judge who wrote them for it…" were seen to fail without that. None of 4,879 pages of real opinions changes. Knowing a shuffled head by `Opinion of` alone lost 7 of them, and we gave that up.

**Tried again.** Another tester showed three heads that the last change made wrong. `(Madsen, J., dissenting)` loses its remark under the case's own citation, and so does
`Opinion concurring in part … by Watts, J.`. A body's `No. 11-1 (Holt, J., dissenting)` gives the court's words to Holt.
The search also took time by the square of a line's length: 10 s for one of 70,000 characters.

Now the page's first citation is its own if it stands at the very top, with no pin page, signal or sentence. A docket number is the page's own only if it is the first, and no sentence runs into it.
A label after the word `Opinion` counts, and only the first 600 characters are searched. Four more tests in `reading.test.ts` were each seen to fail without that.
Old and new agree on every page of the real opinions, whose PDFs were read in three ways, and on those pages cut off just above each judge that they cite: 22,695 cases. All are the Supreme Court's, so other courts' heads are tried only as we wrote them.

**Partly taken back.** A tester, in a review made within the project, apart from the code, showed that the rule for docket numbers lost the remark under ordinary captions: `Citizens in Charge v. Husted`, joined cases, or any under a filing stamp.
A lost remark on a dissent is the worse error, so that rule is gone. The rule for a citation at the top gave the court's words to a cited judge, where a citation ran on from the page before.
That is spelled as a case's own is, so the rule now names nobody, and gives "perhaps a separate opinion; see the page’s head". The cost is that a real dissent gets no more than that there, and the court's words may get it too.
"A dissent is marked after its docket number, whatever the caption" and "No judge is named under what may be a citation that runs on…" were seen to fail without this.

**Other forms.** Courts share no form of head, and each of four attempts to know more forms misread others. So a head of no known form now gets "perhaps a separate opinion" if it speaks of dissenting or concurring,
as `HOLT, Circuit Judge, dissenting` does. That names nobody, and takes no remark away. "A head of any other form…" was seen to fail without it. The cost is that a court's words may get the doubt too.

A tester, in a review made within the project, apart from the code, found seven such heads that it missed, such as `Dissenting Opinion`. They were added to that test, seen to fail, and now get the doubt.

**What is open.** A head such as `Minority opinion` gives no remark, and neither does a page without one.
If a citation begins on the page before, its `(Scalia, J., dissenting)` alone on a line is spelled just as some courts' heads are, and is taken for one.
So is a body's `No. 11-1 (Holt, J., dissenting)` that ends one of the first lines. Three tests named "known bug 523" in `reading.test.ts` are expected to fail.
