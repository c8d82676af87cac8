"""A Word file has one line of text, and its exhibit as a picture that fills the page. The picture's words are not
searched, so the upload should say so, or `is:scan` should list it. The control has the picture alone."""

import re
import struct
import zlib

from harness.clients import finds
from harness.documents import SCHEMAS, docx, text_run
from harness.local import PILOT, Up
from harness.scene import CONTROL, need, verdict


def chunk(kind, data):
    return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))


rows = b"".join(b"\0" + (b"\0\xff" if y % 20 < 8 else b"\xff\xff") * 850 for y in range(2200))
png = b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", struct.pack(">IIBBBBB", 1700, 2200, 8, 0, 0, 0, 0))
png += chunk(b"IDAT", zlib.compress(rows)) + chunk(b"IEND", b"")
DRAWING = f"{SCHEMAS}/drawingml/2006"
line = "" if CONTROL else f"<w:p>{text_run('Exhibit A follows.')}</w:p>"
picture = f"""<w:p xmlns:r="{SCHEMAS}/officeDocument/2006/relationships" xmlns:wp="{DRAWING}/wordprocessingDrawing"
    xmlns:a="{DRAWING}/main" xmlns:pic="{DRAWING}/picture"><w:r><w:drawing><wp:inline>
  <wp:extent cx="5943600" cy="7691718"/><wp:docPr id="1" name="Page"/><a:graphic><a:graphicData uri="{DRAWING}/picture">
  <pic:pic><pic:blipFill><a:blip r:embed="image"/></pic:blipFill></pic:pic>
</a:graphicData></a:graphic></wp:inline></w:drawing></w:r></w:p>"""
library = Up(*PILOT)
done = library.writer.store("exhibit.docx", docx(line + picture, png=png))
library.admin.must("index")
is_right = finds(library.reader, "is:scan", "exhibit.docx") or re.search("picture|scan|searched", done.err)
need(is_right or finds(library.reader, "exhibit", "exhibit.docx"), "the file is not indexed")
verdict(is_right, "a caution, or the file under is:scan", done)
