# What a newcomer found, as a clerk and a caseworker

A review made within the project, by someone who had written none of it. **All nine findings are fixed,** though [a few short texts in old code pages still pass](../decisions/telling-cases-apart.md#encodings).

Tried through the command, at commit `04229531`, in libraries made by `up`. The documents were read at `9483c8a1`. Every input is invented,
and is plain text: no PDF, page or API was tried, beyond 103 cases that an earlier review had prepared. Of those, all 93 that are not Word, mail or markup are right. The other 10 are wrong.

| Kind | Tried | Wrong | Findings |
| --- | --- | --- | --- |
| Cited by: a namesake, or a shared table page | 6 | 4 | 1, 6 |
| Cited by: unusual or interrupted forms | 22 | 2 missed | 7 |
| Cited by: a neighbouring citation | 6 | 1 | 6 |
| Quoted phrases (11 of them absent, and none of those matched) | 30 | 8 missed | 3, 4 |
| Lists of details (4 others were refused, rightly) | 32 | 9 | 2, 5, 8 |
| State courts' headings | 20 | 2, and 1 incomplete; all marked as guesses | 9 |
| Encodings of a text (2 others were stored with a caution) | 9 | 1 | 5 |
| Accented names: storing, searching, fetching, deleting | 9 | 0 | |
| Replacing a file | 4 | 0 | |

The second half of the inputs was aimed at what the first had shown, so these are not rates.

## Wrong answers, worst first

### 1. Cited by credits a ruling with citations of another court's case of the same name and year
- **Input:** `a.txt`, given `State v. Marrow`, `2019-Ohio-77`, Supreme Court of Ohio, 2019-01-10. `b.txt` says `See State v. Marrow, 310 Kan. 44 (2019).`
- **Command:** `search --json --citing a.txt`
- **Expected:** nothing, or a near miss. The reporter is of Kansas, and the ruling's court and citation are known.
- **Got:** `b.txt`, with `"near":null,"unconfirmed":false`, and nothing on standard error.
- The same for `People v. Quill`, `2016 IL 118441`, against `People v. Quill, 63 Cal. 4th 200 (2016)`. The same for an appeal and the ruling below it:
  `Harlow v. Penn Mills`, `900 F.3d 12`, 2d Cir., 2018, against `Harlow v. Penn Mills, 312 F. Supp. 3d 400 (S.D.N.Y. 2018)`.
- In all three, `search --text` for the other court's citation lists our ruling first. It is marked, but in words that sound sure:
  "Inferred: a.txt is the case that other documents cite in that way."
- Another page of the same reporter, and another year, were rightly left out. The documented near miss needs both namesakes to be stored, which is the rare case.

### 2. A list's `Date` silently beats its `Date Decided`
- **Input:** `name,title,Date Decided,Date` and `a.txt,Roe v. Ash,2019-02-13,2024-01-20`. Also with the two columns swapped, and with `Date,Decided`.
- **Command:** `put a.txt --details list.csv`, then `search --json ""`
- **Expected:** 2019-02-13, or a refusal, or at least the name of the unused column, which `uploading.md` promises.
- **Got:** 2024-01-20, not marked as a guess, exit 0, and only "Stored 1 document."
- No column that loses to a synonym is named. With `Title,Case Name` holding `Scan 0041,Roe v. Ash`, the title is `Scan 0041`, in silence (not counted above).

### 3. A phrase is denied if a quotation changed a letter's case in brackets
- **Input:** `We hold that “[r]etaliatory eviction offends policy” in this matter.`
- **Command:** `search --text '"retaliatory eviction offends policy"'`
- **Expected:** a match or a near miss. Opinions quote like this all the time.
- **Got:** "Nothing matches." The single word `retaliatory` finds nothing either. The same for `[w]hen rent falls overdue` and `[t]he [l]essor remains answerable`.
  Typing the brackets finds it. `impose[s] strict penalties` is a near miss for `imposes strict penalties`.

### 4. The search of the text does not fold letters that the search of names does
- **Input:** `Herr Weiß signed papers`, `Mr. Søren Łukasz testified`, `Ms. Đặng objected loudly`, `land in Hawaiʻi escheats`, `Die Straße gehört Müller`.
- **Command:** `search --text '"Weiss signed papers"'`, and likewise with `Soren Lukasz`, `Dang`, `Hawaii` and `Strasse`.
- **Expected:** matches, since `Muller` finds `Müller`, and a search of names finds `Weiß`, `Søren`, `Łukasz`, `Đặng` and `Oʻahu` from plain letters.
- **Got:** nothing, not even a near miss. The single words `Weiss`, `Soren` and `Dang` find nothing either.

### 5. Lists in a spreadsheet's Macintosh and MS-DOS encodings are garbled in silence
- **Input:** `name,title` and `a.txt,José Muñoz v. Renée O’Hare`, in Mac Roman with CR line ends. Similar titles in code pages 437 and 850.
- **Command:** `put a.txt --details list.csv`
- **Expected:** the title, a refusal, or a word on which encoding was assumed.
- **Got:** exit 0, and unmarked titles: `JosŽ Mu–oz v. RenŽe OÕHare`, `Jos‚ Mu¤oz v. Ren‚e C“t‚`, `A¤asco v. Pe¤a`.
- A ruling in Mac Roman gets a guessed title garbled in the same way, `search --text Muñoz` misses it, and `is:scan` does not list it.
  Windows-1250, -1251 and -1252, and UTF-16 with its mark, were right.

### 6. A page of a table of decisions is taken for one case
- **Input:** `a.txt`, given `Vale v. Orr`, `61 Misc. 3d 141(A)`. `b.txt` says `See Kemp v. Lusk, 61 Misc 3d 141(A), 2018 NY Slip Op 51702(U).`
- **Command:** `search --citing a.txt`
- **Expected:** at most a near miss. Many unreported decisions share such a page, and the parties differ.
- **Got:** `b.txt` as a match. `61 Misc 3d 141[B]` matches too, though a plain search for `61 Misc 3d 141(B)` finds nothing.

### 7. A bare page number inside a citation hides it
- **Input:** `a.txt`, given `219 Ill. App. 3d 640`. Others have `219 Ill. App.⏎⏎- 4 -⏎⏎3d 640` and `219 Ill. App. 3d⏎⏎4⏎⏎640`.
- **Command:** `search --citing a.txt`
- **Expected:** the citing document. **Got:** nothing, for each. `512 S.W.3d⏎⏎Page 4 of 12⏎`, a form feed and `330` is found.

### 8. Two docket numbers that a spreadsheet has spoiled are stored
- **Input:** the docket cells `2.01901E+11` and `10/1/2021`.
- **Command:** `put a.txt --details list.csv`
- **Expected:** the refusal that `21-Oct` gets. **Got:** both stored as given, exit 0.

### 9. Guesses: an appellate division becomes the trial court, and a withdrawn opinion gives the date
- **Command:** `put`, then `search --json ""`. All of these are marked as guesses.
- **Input:** `SUPREME COURT OF THE STATE OF NEW YORK⏎APPELLATE DIVISION, SECOND JUDICIAL DEPARTMENT`, then a caption.
  **Expected:** the Appellate Division, or no court. **Got:** `Supreme Court of the State of New York`, which is the trial court, and `--court "App. Div."` leaves the ruling out.
  `SUPERIOR COURT OF NEW JERSEY⏎APPELLATE DIVISION` loses its division too.
- **Input:** a Colorado heading that ends `Prior Opinion Announced June 4, 2020, WITHDRAWN⏎Announced August 13, 2020`.
  **Expected:** 2020-08-13, or no date. **Got:** 2020-06-04.

## The documents

The README's `up`, `put`, `search`, `get` and `status` worked as written (building and `open` were not tried). Every file that ARCHITECTURE.md links to exists, each linked
`Type::function` is in its file, and the numbered steps are in the comments. It did not say that the command goes through `Client::steps`, and now does.
Two messages are still poor: a search of the text under a new `up` sends the person to `lanternfold index`, though waiting would do, and one says "1 documents".
