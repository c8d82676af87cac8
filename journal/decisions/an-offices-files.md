# An office's files are shown as their text

## The problem

A review made within the project used the library as a legal aid office would. A Word brief was "Added", and could then be neither shown nor searched.
RTF and HTML were shown and indexed as markup, so `Monta\'f1ez` was not found by `Montañez`, and mail as base64. A scan had no words.

## How to show them

| Option | For | Against |
| --- | --- | --- |
| Convert to PDF at upload, with LibreOffice | The layout | The page cannot do it. What is stored would no longer be the file, or would be two documents |
| Convert to HTML, and sanitise that | Bold, tables, pictures | A sanitiser's every slip is a script or a fetch, and a fetch tells who opened the document |
| **Extract plain text where the file is opened** | Nothing can run or load. Find, Quote and citations' links work unchanged. The page and the indexer see the same words, and old uploads gain too | No layout and no pictures |

Only the last was built. Its parsers run where those of PDFs already did: in the sandbox, and in the page's module of fixed memory.

The syntax is left to `rawzip`, `quick-xml`, `html5gum`, `rtf-grimoire` and `mail-parser`. All but the last yield tokens and build no tree, which matters in 256 MB. What the tokens mean is ours.
`mail-parser` is at 0.11, since 1.1 needs a newer Rust.
The usual `zip` was tried first. It compiled for the page, but made the viewer's module import JavaScript's bindings, so no document opened. The page's build now checks the imports.

- **The kind is told by the bytes.** The indexer's cache goes by content, and a name is no part of it. A memo that begins `From:` must stay a text, or its `Re:` line would be dropped, so mail needs a header that only programs write.
- **Notes go after the body.** OpenDocument and RTF have them in the middle of the sentence, where they would split a phrase.
- **Word's paragraph numbers are worked out,** since complaints are cited by them. A list with rules that we do not follow gets none, and not wrong ones.
- **Tracked deletions are left out.** "The motion is ~~not~~ denied" must not be quoted with both.

## Scans

The sandbox draws a scanned page at 300 dpi, and Tesseract gets the pixels under a header that the indexer writes. So Tesseract's own decoders of pictures never see a writer's bytes, which is also why photographs are not read.
Its words are indexed and never shown, so a misreading cannot be quoted. The document stays under `is:scan`, since a phrase may still be missed.

One scan is finished before the next is begun. An indexer that follows the library drops half-read documents after a minute, and eight scans that shared the cores would have wasted most of their work.

## Figures

Processor time of the sandbox's process, its start included: the mean of ten runs of the dev build on a busy machine. The text is *CIGNA v. Amara*, repeated, and converted by Pandoc.

| Words | .docx | .odt | .rtf | .html | .eml with the .docx attached |
| --- | --- | --- | --- | --- | --- |
| 1,633 | 9 ms | 8 ms | 7 ms | 8 ms | 9 ms |
| 158,238 | 46 ms | 29 ms | 64 ms | 53 ms | 58 ms |

Five of its pages, drawn as clean pictures, took 0.1 to 0.2 s each to draw, and Tesseract 0.9 to 2.9 s. It read 1,692 of their 1,700 words. Real scans will do worse.
No file that Word or Outlook themselves had saved was at hand.
