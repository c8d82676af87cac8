"""Small PDFs, Word files and records."""

import io
import os
import random
import zipfile
import zlib

from .programs import must, run
from .scene import write

SCHEMAS = "http://schemas.openxmlformats.org"


def pdf(pages):
    """Each page is its contents, and the width, height and grey pixels of the picture /P. The font is /F."""

    def stream(head, body):
        return b"<< %s /Length %d >>\nstream\n%s\nendstream" % (head, len(body), body)

    kids = b" ".join(b"%d 0 R" % (4 + 3 * at) for at in range(len(pages)))
    objects = [
        b"<< /Type /Catalog /Pages 2 0 R >>",
        b"<< /Type /Pages /Kids [%s] /Count %d >>" % (kids, len(pages)),
        b"<< /Type /Font /Subtype /Type1 /BaseFont /Helvetica >>",
    ]
    page = b"<< /Type /Page /Parent 2 0 R /MediaBox [0 0 612 792] /Contents %d 0 R "
    page += b"/Resources << /Font << /F 3 0 R >> /XObject << /P %d 0 R >> >> >>"
    picture = b"/Subtype /Image /Width %d /Height %d /ColorSpace /DeviceGray /BitsPerComponent 8 /Filter /FlateDecode"
    for contents, (width, height, pixels) in pages:
        objects.append(page % (len(objects) + 2, len(objects) + 3))
        objects += [stream(b"", contents), stream(picture % (width, height), zlib.compress(pixels))]
    file, table, count = bytearray(b"%PDF-1.4\n"), b"0000000000 65535 f \n", len(objects) + 1
    for number, body in enumerate(objects, 1):
        table += b"%010d 00000 n \n" % len(file)
        file += b"%d 0 obj\n%s\nendobj\n" % (number, body)
    trailer = b"trailer\n<< /Size %d /Root 1 0 R >>\nstartxref\n%d\n%%%%EOF\n" % (count, len(file))
    return bytes(file) + b"xref\n0 %d\n" % count + table + trailer


def typed(*lines, ballast=1):
    """A page with these lines, and a picture of so many bytes that is not drawn."""
    shown = b"".join(b"(%s) Tj T* " % line.encode() for line in lines)
    return b"BT /F 14 Tf 16 TL 72 700 Td %sET" % shown, (ballast, 1, os.urandom(ballast))


def long_pdf():
    """One that is too long for a slot."""
    return pdf([typed("The tenant's address is 12 Larch Row.", ballast=400_000)])


def scan(sentence):
    """A PDF with a picture of the sentence."""
    grey = must(run("-gray", "-r", 150, write("typed.pdf", pdf([typed(sentence)])), program="pdftoppm")).data
    return pdf([(b"612 0 0 792 0 0 cm /P Do", (1275, 1650, grey[-1275 * 1650 :]))])


def text_run(text):
    return f'<w:r><w:t xml:space="preserve">{text}</w:t></w:r>'


def docx(body, numbering="", png=None):
    """The picture's relationship has the id `image`."""

    def related(**targets):
        kinds = f"{SCHEMAS}/officeDocument/2006/relationships"
        each = "".join(f'<Relationship Id="{how}" Type="{kinds}/{how}" Target="{to}"/>' for how, to in targets.items())
        return f'<Relationships xmlns="{SCHEMAS}/package/2006/relationships">{each}</Relationships>'

    w = f'xmlns:w="{SCHEMAS}/wordprocessingml/2006/main"'
    kind = "application/vnd.openxmlformats-officedocument.wordprocessingml"
    parts = {
        "[Content_Types].xml": f'<Types xmlns="{SCHEMAS}/package/2006/content-types">'
        '<Default Extension="png" ContentType="image/png"/>'
        '<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>'
        f'<Override PartName="/word/document.xml" ContentType="{kind}.document.main+xml"/>'
        f'<Override PartName="/word/numbering.xml" ContentType="{kind}.numbering+xml"/></Types>',
        "_rels/.rels": related(officeDocument="word/document.xml"),
        "word/_rels/document.xml.rels": related(
            numbering="numbering.xml", **{"image": "media/page.png"} if png else {}
        ),
        "word/document.xml": f"<w:document {w}><w:body>{body}</w:body></w:document>",
        "word/numbering.xml": f"<w:numbering {w}>{numbering}</w:numbering>",
        **({"word/media/page.png": png} if png else {}),
    }
    file = io.BytesIO()
    with zipfile.ZipFile(file, "w") as archive:
        for name, content in parts.items():
            archive.writestr(name, content)
    return file.getvalue()


def fillers(count, words):
    """Records of so many words that are in no other."""
    draw = random.Random(1)
    texts = (" ".join("".join(draw.choices("bcdfghjkmnpqrtvwxz", k=8)) for _ in range(words)) for _ in range(count))
    return [{"name": f"filler-{n}.txt", "text": text} for n, text in enumerate(texts)]
