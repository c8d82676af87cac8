# An office's day

A review made within the project, by a model that knew only the README and the manual. It used libraries made by `up`, with at most 22 documents,
on four shared cores. Each step ran once. The office files were made with pandoc and Python to imitate what people save, and not by Word or Outlook.

## What was done

| Step | Program | Result |
| --- | --- | --- |
| `put` of Word, OpenDocument, RTF, mail with attachments, Windows-1252 HTML, UTF-16 text, a lock file, an empty file and a `.doc` | `7818ce40` | Stored or left out as the guide says, with cautions |
| A list of details in Windows-1252, with semicolons, a title row, backslashes and American dates | `7818ce40` | Read rightly, also for a file whose accent was decomposed |
| `sync` twice, and after a rename, an edit, a touch and two new PDFs | `7818ce40` | Right counts. The whole PDF's four details were guessed rightly |
| `import` of two CSVs, with a title row, a byte order mark or `sep=;` | `7818ce40` | All three records stored |
| Seven searches of the text, and two of what cites a case | `7818ce40` | Right, also in a footnote and in an attachment |
| The local API's two examples | `7818ce40` | Worked |
| `restore`, `purge`, `export`, `status`, `doctor` | `7818ce40` | Worked. The purge took 14 s |
| `up --from` that export, and another export | `d292ea88` | The same documents, byte for byte |
| A collection from `up --collections` | `d292ea88` | A member lists it, and another reader gets exit code 6 |

Removing a member and the page were not tried.

## What is open

- **A cut-off PDF passes for searched in full** (`d292ea88`). A slip opinion was cut to 30,000 of its 124,304 bytes. `sync` warned and stored it.
  A party's name then finds it, its last sentence does not, and `is:scan` does not list it. There is no test yet.
- **`tenant collection` does not say that it cannot work in a folder of `up`.** While `up` runs it waits, and was stopped after 100 s. Afterwards it says that it cannot read `published`.
- **`import --prefix notes` makes `notes1`,** where `sync --prefix notes` makes names under `notes/`.

## What the documents had wrong

- The guide to undoing said that any operator can read a deleted document, its name and the log, as was so before sealing. The correction follows the guide to collections, and was not tested here.
- The guide to importing gave 256 KiB as a document's limit, and further down 256 MiB.
- The guide to undoing did not say where `up` puts an admin's profile, nor that to collections that its members cannot be changed.

A retrieval was followed through the client, from `Client::get_all` to the sending of its aim. The step numbers in the code agree with ARCHITECTURE.md,
which skipped `Client::fetch_and_open`. A script found each Rust name that it links to a source file in that file.
