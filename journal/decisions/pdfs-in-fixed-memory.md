# PDFs are drawn by a module of fixed memory

## The problem

A PDF of a few kilobytes could end the tab, and a relay sees a tab's requests stop. So whoever can upload and also runs a relay learned who opened one document
([bug 25](../bugs/bug-25-a-pdf-ends-the-tab.md)). We had answered each such PDF by counting one more thing inside PDF.js, with over 50 patches to its source. Every review found another.
The limits also had to allow 768 MiB for honest scans, which no phone has.

## The options

| Option | Outcome |
| --- | --- |
| More counting in PDF.js | It cannot be complete: any allocation in a large program is a way round |
| PDF.js in an isolated frame | Not built. Phones put frames in the page's process |
| PDFium or MuPDF as WebAssembly | Not built. They need a C++ toolchain, MuPDF's licence would bind the project, and the index would read other words than the page shows |
| **hayro as WebAssembly, in a memory that cannot grow** | Chosen. `intake` already used it, so drawing, the page's words and the index share `crates/pdf` |

## Whether it draws well enough

We checked that first, with a module of 10 lines. It drew all 1,781 pages of 49 opinions, and one page scanned in 13 ways. Of those, 251 were compared with `pdftoppm` at 144 dpi, after a blur of 3 pixels.

| | Pixels that differ by more than 48 of 255 |
| --- | --- |
| Median page | 0.0006% |
| Worst page of an opinion | 0.28%. The worst are all first pages, which have a font that is not embedded |
| Worst scan | 0.75%, a JBIG2 that we made. Poppler draws streaks in it, and hayro does not |

**That check missed a fault.** A screenshot of the page showed a small box where a line should end in a hyphen. hayro looks for WinAnsi's second hyphen under a name that subset fonts lack,
and the corpus has 2,386 of those. The blur had hidden them. Such a box is now erased, and the page writes the hyphen. A sharper check then looked for any ink that has none within 2 pixels in the other picture,
apart from those hyphens. Of 228 pages, with two manuals among them, 201 have none. The other 27 are title pages, and in those that we looked at the court's name is in a font that is not embedded.

| One letter page, drawn at 144 dpi under Node | ms | Memory of the trial module, MiB |
| --- | --- | --- |
| Of an opinion | 3 in the trial, about 10 as shipped | 20 |
| Fax or JBIG2, 600 dpi | 40 to 75 | 38 |
| Fax, 900 dpi | 50 to 115 | 76 |
| JPEG 2000 in colour, 600 dpi | 180 to 250 | 59 |
| JPEG in colour, 600 dpi | 290 to 380 | 106 |
| Flate in colour, 600 dpi | 80 to 210 | 259, but it fits 256 when the memory is one block |

So the memory is 256 MiB. The shipped module is built for size, as the reader's is. These times are single runs on a shared machine.

In Chromium, 12 opinions were opened in turn, three times with each page and alternately, on 4 cores of a busy machine:

| | PDF.js, at `4d0bcc67` | Now |
| --- | --- | --- |
| Verified bytes to the first page drawn, median | 304, 296, 297 ms | 65, 76, 69 ms |
| The worst | 486, 380, 384 ms | 260, 272, 300 ms, each the visit's first |
| The tab's process afterwards | 417, 380, 422 MB | 629, 623, 627 MB, with the reader as WebAssembly too |
| The viewer and the page's script, compressed | 2.2 MB | 2.3 MB |

hayro does not draw a form's field that has a value and no appearance, nor letters that no font of the PDF has. PDF.js drew both, and a filled form that looks empty is a wrong answer.
The module now hands those to the page, which writes them in the browser's own fonts.

## One memory, for the life of the tab

| Option | Outcome |
| --- | --- |
| A worker and a memory for each document | A dead one is freed late, so the peak depends on what was opened |
| **One memory, and a new instance in it for each document and after each trap** | Chosen. A trap costs one page, and allocates nothing |

`wasm-bindgen`'s bindings make their own memory and keep one instance, so the module has four plain exports and speaks JSON. Our first build could allocate nothing at all: the standard library's allocator
uses only memory that it has grown. The `dlmalloc` crate takes what the linker leaves.

A loop cannot be stopped from outside without ending the worker. That happens after 10 s. The next worker starts 3 s later, from bytes that the page holds, so that the two memories do not overlap and the host is asked nothing.
A Web Lock would tell when the old one has gone, but keeps a page out of the back/forward cache.

## What it costs, and what is left

- Every tab takes 256 MiB when it loads, whatever it shows. That is the point: a device that cannot spare it fails before any document is chosen.
- A picture that unpacks to more is left out, with a notice.
- Pictures stop at 300 dpi, so the highest zoom is softer than it was.
- Pictures and elements on the page's side are capped, and not taken in advance. [The threat model](../../docs/privacy-in-a-browser.md#who-can-time-a-page) has the caps.
- Of the 40 PDFs that were made against PDF.js, none takes memory outside the module. They were not made against hayro, but nothing here depends on where a PDF allocates.
