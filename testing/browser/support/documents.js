// Invented rulings and hostile files for the tests. No party, court or case here is real.

import { randomBytes } from "node:crypto";
import { deflateSync } from "node:zlib";

/** A PDF of the given objects, numbered from 1. The first is its root. */
function pdf(objects, info = "") {
  let file = "%PDF-1.7\n";
  let table = `xref\n0 ${objects.length + 1}\n0000000000 65535 f \n`;
  objects.forEach((object, index) => {
    table += `${String(file.length).padStart(10, "0")} 00000 n \n`;
    file += `${index + 1} 0 obj\n${object}\nendobj\n`;
  });
  const trailer = `trailer\n<< /Size ${objects.length + 1} /Root 1 0 R ${info} >>\nstartxref\n${file.length}\n%%EOF\n`;
  return Buffer.from(file + table + trailer, "latin1");
}

const stream = (data, entries = "") => `<< /Length ${data.length} ${entries} >>\nstream\n${data}\nendstream`;
/** A stream that unpacks to so many spaces. */
const runs = (bytes, entries = "") =>
  stream(deflateSync(Buffer.alloc(2 * Math.ceil(bytes / 128), Buffer.from([129, 32]))).toString("latin1"), `/Filter [/FlateDecode /RunLengthDecode] ${entries}`);
const font = (name) => `<< /Type /Font /Subtype /Type1 /BaseFont /${name} /Encoding /WinAnsiEncoding >>`;
const FONTS = `/Font << /R ${font("Times-Roman")} /B ${font("Times-Bold")} /I ${font("Times-Italic")} >>`;
const line = (x, y, text, style = "/R 12") => `BT ${style} Tf ${x} ${y} Td (${text}) Tj ET\n`;

/** One page for each stream. `more` are further objects, numbered from 3. */
function pages(streams, { root = "", page = "", resources = "", more = [], title } = {}) {
  const first = 3 + more.length;
  const kids = streams.map((_, index) => `${first + 2 * index} 0 R`).join(" ");
  const common = `/Type /Page /Parent 2 0 R /MediaBox [0 0 612 792] /Resources << ${resources.startsWith("/Font") ? "" : FONTS} ${resources} >> ${page}`;
  return pdf([
    `<< /Type /Catalog /Pages 2 0 R ${root} >>`,
    `<< /Type /Pages /Count ${streams.length} /Kids [${kids}] >>`,
    ...more,
    ...streams.flatMap((content, index) => [`<< ${common} /Contents ${first + 2 * index + 1} 0 R >>`, content]),
    `<< /Title (${title ?? ""}) >>`,
  ], `/Info ${first + 2 * streams.length} 0 R`);
}

const OPINION = [
  "    The tenant withheld two months of rent after the heating in her building failed for most",
  "of a winter. The landlord served a notice to quit and sued for possession. The trial court en\xad",
  "tered judgment for the landlord without hearing her defence. We reverse.",
  "    Every residential lease carries a warranty that the premises are fit to live in. The duty to",
  "pay rent depends on that warranty, and a tenant may raise its breach in an action for",
  "possession. The landlord does not dispute that he had written notice of the defect, or that",
  "the inspector twice ordered him to repair it.",
  "    On remand the court shall determine the fair rental value of the apartment during the",
  "months in question, and credit the tenant with the difference. If she pays what remains",
  "within thirty days, she is entitled to keep her home.",
];

export function rulingPdf(parties, docket, pageCount = 3, title, cites = []) {
  const caption =
    line(198, 716, "QUILLMARSH COURT OF APPEALS", "/B 13") +
    line(268, 698, "Second Division", "/I 12") +
    "0.6 w 90 682 m 522 682 l S 90 622 m 522 622 l S\n" +
    line(90, 656, parties, "/B 15") +
    line(90, 636, `No. ${docket}`) +
    line(90, 594, "Opinion of the Court", "/I 12");
  const body = (top) => [...OPINION.toSpliced(3, 0, ...cites), ...OPINION].map((text, index) => line(90, top - 19 * index, text)).join("");
  const content = (_, index) => (index ? body(700) : caption + body(570)) + line(290, 60, `Page ${index + 1}`);
  return pages(Array.from({ length: pageCount }, content).map((text) => stream(text)), { title });
}

/** As the Supreme Court's opinions: the font gives the soft hyphen, its 173rd character, no width. */
export function hyphenatedPdf() {
  const widths = Array.from({ length: 142 }, (_, at) => (at + 32 === 173 ? 0 : 600));
  const resources = `/Font << /H ${font("Courier").replace(">>", `/ToUnicode 3 0 R /FirstChar 32 /LastChar 173 /Widths [${widths.join(" ")}] >>`)} >>`;
  const toUnicode = stream("begincmap 1 begincodespacerange <00> <FF> endcodespacerange 1 beginbfrange <20> <AD> <0020> endbfrange endcmap");
  const lines = ["to pre\xadserve the conviction ob\xad", "tained by the State, in Mc\xad", "Donald's court-", "appointed hands"];
  return pages([stream(lines.map((text, index) => line(90, 700 - 19 * index, text, "/H 12")).join(""))], { resources, more: [toUnicode] });
}

export const rulingText = (parties, docket) =>
  Buffer.from(`QUILLMARSH COURT OF APPEALS\n\n${parties}\nNo. ${docket}\n\n${OPINION.join("\n").replace("\xad", "-")}\n\fSo ordered — § 12(b).\n`);

/** A brief of 12 pages. Its seventh cites Reyes as it is listed, Vance by name, court and year alone, and two cases that are not there. */
export function citingPdf() {
  const cites = [
    "    So we held in Reyes v. Alder Court Housing LLC, 310 F. 3d 41, 44 \\(2021\\). See Vance v.",
    "Old Mill Housing Association, 12 F. 3d 7 \\(CA9 2012\\). But see State v. Pruitt, 3 U. S. 9 \\(1950\\),",
    "and Quagga v. Zebra, 1 U. S. 1 \\(1901\\), under 42 U. S. C. 1983.",
  ];
  const content = (_, index) => {
    const lines = index === 6 ? [...cites, ...OPINION] : [...OPINION, ...OPINION];
    const head = line(250, 740, index < 9 ? "Opinion of the Court" : "HOLT, J., dissenting");
    return stream(head + lines.map((text, at) => line(90, 700 - 19 * at, text)).join(""));
  };
  return pages(Array.from({ length: 12 }, content), { title: "23-5 Ibarra v. Holt \\(03/21/2024\\)" });
}

/**
 * As the Supreme Court prints a slip opinion. Its second page has another opinion's head unseen, its third has one
 * painted over, and its fourth has the court's own unseen.
 */
export function slipPdf() {
  const raised = (mark) => `) Tj /R 7 Tf 4 Ts (${mark}) Tj /R 11 Tf 0 Ts (`;
  const label = (words) => line(260, 645, words, "/R 9");
  const [court, holt] = [label("Opinion of the Court"), label("Opinion of HOLT, J.")];
  const sheet = (head, body, notes = []) =>
    head +
    body.map((text, at) => line(156, 624 - 13.2 * at, text, "/R 11")).join("") +
    notes.map((text, at) => line(156, 540 - 11 * at, text, "/R 9")).join("");
  const [left, right] = [(number) => line(156, 669, number, "/R 9") + line(260, 669, "ALDER v. REYES", "/R 9"), (number) => line(450, 669, number, "/R 9") + line(230, 669, "Cite as: 559 U. S. ____ \\(2010\\)", "/R 9")];
  const sheets = [
    sheet(right(7) + court, [
      "The rule is reflected in Reyes v. Alder Court Housing LLC,",
      "310 F. 3d 41 \\(2021\\), where a plea offer was made on a drug-",
      `distribution charge. It some\xad`,
      `times has consequences.${raised(10)} A tenant is owed the effective assis-`,
    ], ["\x97".repeat(6), `) Tj /R 6 Tf 3 Ts (10) Tj /R 9 Tf 0 Ts (The landlord says otherwise, and we do not agree.`]),
    sheet(`q 3 Tr ${holt} Q ${left(8)}${court}`, ["tance of competent counsel. That is our holding, and it binds", "every court below in the cases that are now before them.", ...OPINION.slice(3, 7)]),
    sheet(right(9) + holt, ["The fee is a tax, whatever the legislature chose to call it when", "it passed the law that the landlord now asks us to strike."]) + `1 g 156 642 300 13 re f 0 g ${court}`,
    sheet(`q 3 Tr ${court} Q ${left(10)}${holt}`, ["Four of us would go further, and hold that no lease can waive", "the warranty, whatever the rent that the tenant has to pay."]),
  ];
  return pages(sheets.map((text) => stream(text)), { title: "08-1 Alder v. Reyes \\(03/31/2010\\)" });
}

/** A text's pages, line for line. */
export function printed(text) {
  const row = (words, at) => line(90 + 5 * words.search(/\S|$/), 700 - 14 * at, words.trim().replace(/[()]/g, "\\$&").replaceAll("—", "\x97"), "/R 11");
  return pages(text.split("\f").map((page) => stream(page.split("\n").map(row).join(""))));
}

/** Its font gives Hebrew letters for `a` and those after it, which are drawn from the left. */
export function hebrewPdf(sentence) {
  const resources = `/Font << /H ${font("Courier").replace(">>", "/ToUnicode 3 0 R >>")} >>`;
  const toUnicode = stream("begincmap 1 begincodespacerange <00> <FF> endcodespacerange 2 beginbfrange <20> <40> <0020> <61> <7B> <05D0> endbfrange endcmap");
  const seen = sentence.match(/[\d,]+|./g).reverse().join("").replace(/[א-ת]/g, (letter) => String.fromCharCode(letter.charCodeAt(0) - 0x5d0 + 0x61));
  return pages([stream(line(90, 700, seen, "/H 12"))], { resources, more: [toUnicode] });
}

/** A page whose text reads sideways or upside down when it is shown. */
export const turnedPdf = (degrees) =>
  pages([stream(OPINION.map((text, at) => line(90, 700 - 19 * at, text)).join(""))], { page: `/Rotate ${degrees}` });

/** A scan's only text is a clerk's stamp. */
export const scannedPdf = () => pages([stream(line(90, 770, "Case 1:19-cv-01234 Document 7 Filed 03/21/19 Page 1 of 1"))]);

/** Four pages of text, and then one that is a picture of more pixels than the viewer draws. */
export function appendixPdf() {
  const text = stream(OPINION.map((words, at) => line(90, 700 - 19 * at, words)).join(""));
  const scan = runs(10200 * 13200 * 3, "/Subtype /Image /Width 10200 /Height 13200 /BitsPerComponent 8 /ColorSpace /DeviceRGB");
  return pages([...Array(4).fill(text), stream("612 0 0 792 0 0 cm /Scan Do")], { resources: "/XObject << /Scan 3 0 R >>", more: [scan] });
}

/** A comment after its end makes a PDF long, and leaves it a PDF. */
export function lengthened(pdf) {
  const padding = Buffer.from(`%${randomBytes(600_000).toString("base64")}\n`);
  return Buffer.concat([pdf, padding, pdf.subarray(pdf.lastIndexOf("startxref"))]);
}

/** Needs a character map, unusual fonts, both image decoders and a note's icon, which a viewer might fetch on demand. */
export function demandingPdf() {
  const japanese = `<< /Type /Font /Subtype /Type0 /BaseFont /Ryumin-Light /Encoding /90ms-RKSJ-H /DescendantFonts [<< /Type /Font
    /Subtype /CIDFontType0 /BaseFont /Ryumin-Light /CIDSystemInfo << /Registry (Adobe) /Ordering (Japan1) /Supplement 2 >>
    /FontDescriptor << /Type /FontDescriptor /FontName /Ryumin-Light /Flags 6 >> >>] >>`;
  const image = (filter) => stream("damaged", `/Subtype /Image /Width 8 /Height 8 /BitsPerComponent 1 /ColorSpace /DeviceGray /Filter /${filter}`);
  const resources = `/Resources << /Font << /J ${japanese} /Z << /Subtype /Type1 /BaseFont /ZapfDingbats >> /C ${font("Courier")} >> >>`;
  const text = line(90, 700, "\x94\xbb\x8c\x88", "/J 20") + line(90, 650, "abc", "/Z 12") + line(90, 600, "demanding", "/C 12");
  return pages([stream("/Text Do 9 0 0 9 90 90 cm /Jpx Do /Jbig Do")], {
    page: "/Annots [<< /Type /Annot /Subtype /Text /Name /Comment /Rect [9 9 40 40] /Contents (a note) >>]",
    resources: "/XObject << /Text 3 0 R /Jpx 4 0 R /Jbig 5 0 R >>",
    more: [stream(text, `/Subtype /Form /BBox [0 0 612 792] ${resources}`), image("JPXDecode"), image("JBIG2Decode")],
  });
}

export const PDF = "Reyes-v-Alder-Court-Housing-LLC_2021_No-20-418.pdf";
export const LONG_PDF = "Okafor-v-Department-of-Human-Services_2019_No-18-1172.pdf";
export const TEXT = "Lindqvist-v-Harbor-Freight-Lines_2016_No-15-903.txt";

export const RULINGS = Object.fromEntries(
  [
    PDF,
    LONG_PDF,
    TEXT,
    "Abara-v-Millbrook-Housing-Authority_2018_No-17-266.pdf",
    "Castellano-v-Northgate-Housing-Trust_2023_No-22-1409.txt",
    "Dunmore-Housing-Partners-v-Whitlock_2014_No-13-771.pdf",
    "Fenwick-v-Board-of-Unemployment-Review_2020_No-19-58.txt",
    "Haddad-v-Quillmarsh-Housing-Commission_2022_No-21-640.pdf",
    "Nakamura-v-Eastfield-Housing-Cooperative_2017_No-16-1033.txt",
    "State-v-Pruitt_2015_No-14-2290.pdf",
    "Thibodeaux-v-Riverside-Housing-Corp_2024_No-23-87.pdf",
    "Vance-v-Old-Mill-Housing-Association_2012_No-11-502.txt",
  ].map((name) => {
    const [, parties, docket, kind] = name.match(/(.*)_\d+_No-(.*)\.(.*)/);
    const title = parties.replaceAll("-", " ").replace(" v ", " v. ");
    return [name, kind === "txt" ? rulingText(title, docket) : rulingPdf(title, docket, name === LONG_PDF ? 90 : 3)];
  }),
);

/** Files that try to run a script or to fetch something from `trap`. */
export function hostile(trap) {
  const script = `app.alert\\('ran'\\); this.submitForm\\('${trap}/submit'\\); app.launchURL\\('${trap}/launch'\\);`;
  const markup = `<script>alert(1); fetch("${trap}/script")</script><img src="${trap}/img" onerror="alert(2)">`;
  return {
    "script.pdf": pages([stream(`${line(90, 700, "<img src=x onerror=alert\\(3\\)> looks harmless")} /Far Do`)], {
      title: `script.pdf v. <img src=${trap}/title onerror=alert\\(6\\)>`,
      root: `/OpenAction << /S /JavaScript /JS (${script}) /Next << /S /URI /URI (${trap}/next) >> >>`,
      page: `/Annots [<< /Type /Annot /Subtype /Link /Rect [0 0 612 792] /A << /S /URI /URI (${trap}/link) >> >>]`,
      resources: "/XObject << /Far 3 0 R >>",
      more: [stream("", `/Subtype /Image /Width 1 /Height 1 /BitsPerComponent 8 /ColorSpace /DeviceGray /F << /FS /URL /F (${trap}/image) >>`)],
    }),
    "page.html": Buffer.from(`<!doctype html><meta http-equiv="refresh" content="0;url=${trap}/refresh">${markup}`),
    "drawing.svg": Buffer.from(`<svg xmlns="http://www.w3.org/2000/svg" onload="alert(4)"><image href="${trap}/svg"/></svg>`),
    "disguised.pdf": Buffer.from(`<html>${markup}`),
    // These are shown as their sources.
    "source.html": Buffer.from(`<html><meta http-equiv="refresh" content="0;url=${trap}/refresh">${markup.split("<img")[0]}`),
    "source.svg": Buffer.from(`<svg xmlns="http://www.w3.org/2000/svg" onload="alert(4)"><image href="${trap}/svg"/>`),
    "markup.txt": Buffer.from(`Quoted: ${markup}`),
    "<img src=x onerror=alert(5)>.txt": Buffer.from(markup),
  };
}

/** 66 KB that unpack to 4 GiB. */
export const bombPdf = () => pages([runs(2 ** 32)]);

export const laterBombPdf = () => pages([stream(line(90, 700, "Brief for the appellee")), runs(2 ** 30), stream(line(90, 700, "Respectfully submitted"))]);

/** A form whose one field has a value and no appearance. */
export const filledPdf = () =>
  pages([stream("")], { page: "/Annots [<< /Subtype /Widget /FT /Tx /T (reason) /V (bedbugs in the building) /Rect [200 690 500 710] >>]" });

/** An ordinary page, and one that the viewer prepares by itself: an array of a million dictionaries, each of a few bytes. */
export function dictionariesPdf() {
  const packed = deflateSync(`[${"<<>>".repeat(1e6)}] 0 d`).toString("latin1");
  return pages([stream(line(90, 700, "Brief for the appellee")), stream(packed, "/Filter /FlateDecode")]);
}

/** Pages so low that all are in sight at once, each with 600 pieces of text. */
export function stripsPdf() {
  const words = Array.from({ length: 600 }, (_, at) => line(at % 2 ? 9 : 300, 1 + (at % 2) * 8, "a", "/R 2")).join("");
  const strip = stream(deflateSync(words).toString("latin1"), "/Filter /FlateDecode");
  return pages(Array(400).fill(strip), { page: "/CropBox [0 0 612 14]" });
}

const words = (...values) => Buffer.from(Uint16Array.from(values.flat()).buffer).swap16();

/** A TrueType font of one empty glyph, with these tables besides. */
function trueType(more) {
  const [maxp, blank] = [words(0, 0x5000, 1), Buffer.alloc(56)];
  const tables = Object.entries({ maxp, head: blank, hhea: blank, hmtx: blank, loca: words(0, 0), glyf: blank, ...more });
  let end = 12 + 16 * tables.length;
  const entry = (start, length) => words(0, 0, start >> 16, start, length >> 16, length);
  const entries = tables.flatMap(([tag, { length }]) => [Buffer.from(tag), entry((end += length) - length, length)]);
  return Buffer.concat([words(1, 0, tables.length, 0, 0, 0), ...entries, ...tables.map(([, bytes]) => bytes)]);
}

/** Its character map names every code 8,000 times. */
function overlappingFont(segments = 8000) {
  const each = (value) => Array(segments).fill(value);
  return trueType({ cmap: words(0, 1, 3, 1, 0, 12, 4, 0, 0, 2 * segments, 0, 0, 0, each(0xfffe), 0, each(0), each(0), each(0)) });
}

/** Each of its 5,000 names is the same 32,000 letters. */
function wordyFont(names = 5000) {
  const records = Array.from({ length: names }, (_, at) => words(3, 1, 0x409, at, 64_000, 0));
  return trueType({ name: Buffer.concat([words(0, names, 6 + 12 * names), ...records, Buffer.alloc(64_000, 65)]) });
}

/** A Type 1 font with this text as its secret part. */
function type1(secret) {
  let key = 55665;
  const encrypt = (plain) => ((cipher) => ((key = ((cipher + key) * 52845 + 22719) & 0xffff), cipher))(plain ^ (key >> 8));
  return Buffer.concat([Buffer.from("%!PS-AdobeFont-1.0 eexec\n"), Buffer.from(`\0\0\0\0${secret}`, "latin1").map(encrypt)]);
}

/** Each of its glyphs calls one subroutine of 9,000 lines. */
function callingFont(glyphs = 12_000) {
  const lines = "\x8b\x8b\x05".repeat(9000);
  const calls = Array.from({ length: glyphs }, (_, at) => `/g${at} 2 RD \x8b\x0a ND `).join("");
  return type1(`/lenIV -1 def /Subrs 1 array dup 0 ${lines.length} RD ${lines} NP def /CharStrings 1 dict dup begin ${calls} end`);
}

/** Six updates, each with 30 million cross-references of one byte, whose numbers lie far apart. */
function referencesPdf(entries = 30e6) {
  let file = pages([stream(line(90, 700, "Brief for the appellee"))]).toString("latin1");
  const data = deflateSync(deflateSync(Buffer.alloc(entries))).toString("latin1");
  for (let at = 5; at >= 0; at--) {
    const previous = file.match(/startxref\s+(\d+)\s+%%EOF\s+$/)[1];
    const table = `/Type /XRef /Root 1 0 R /Prev ${previous} /Size 1000 /Index [${10 + at * 3e8} ${entries}] /W [1 0 0]`;
    file += `${900 + at} 0 obj\n${stream(data, `${table} /Filter [/FlateDecode /FlateDecode]`)}\nendobj\nstartxref\n${file.length}\n%%EOF\n`;
  }
  return Buffer.from(file, "latin1");
}

/** Each makes far more of a few bytes than its streams and their values come to. */
export function swellingPdfs() {
  const packed = (text, entries = "") => stream(deflateSync(text).toString("latin1"), `/Filter /FlateDecode ${entries}`);
  const brief = (second, options) => pages([stream(line(90, 700, "Brief for the appellee")), packed(second)], options);
  const gray = (side) => `/Subtype /Image /Width ${side} /Height ${side} /BitsPerComponent 8 /ColorSpace /DeviceGray`;
  const picture = (...more) => brief("99 0 0 99 0 0 cm /P Do", { resources: "/XObject << /P 3 0 R >>", more });
  // The start of a JPEG of 30,000 pixels by 30,000.
  const header = Buffer.from("ffd8ffc0000b087530753001011100ffd9", "hex").toString("latin1");
  // Each names the next twice, and the last is on the page.
  const tags = Array.from({ length: 16 }, (_, at) => `<< /S /Div /P ${at + 3} 0 R /K [${at < 15 ? `${at + 5} 0 R `.repeat(2) : 0}] >>`);
  const tree = "<< /Type /StructTreeRoot /K [4 0 R] /ParentTree << /Nums [0 [19 0 R]] >> >>";
  const descendant = (widths) => `<< /Subtype /CIDFontType2 /BaseFont /A /FontDescriptor << /FontName /A >> ${widths} >>`;
  const composite = (encoding, widths) => `<< /Subtype /Type0 /BaseFont /A /Encoding /${encoding} /DescendantFonts [${descendant(widths)}] >>`;
  const setIn = (fonts, ...more) =>
    brief(fonts.map((_, at) => line(90, 700, "aa", `/F${at} 12`)).join(""), {
      resources: `/Font << /R ${font("Times-Roman")} ${fonts.map((one, at) => `/F${at} ${one}`).join(" ")} >>`,
      more,
    });
  const mapped = (_, at) => `<< /Subtype /Type1 /BaseFont /A${at} /ToUnicode 3 0 R >>`;
  const sampled = stream("a", "/FunctionType 0 /Domain [0 1] /Range [0 1] /BitsPerSample 8 /Size [2000000000]");
  const shaded = (count, dictionary, ...more) => {
    const names = Array.from({ length: count }, (_, at) => `/S${at}`);
    return brief(names.map((name) => `${name} sh `).join(""), { resources: `/Shading << ${names.map((name) => `${name} ${dictionary}`).join(" ")} >>`, more });
  };
  const mesh = (type, data) =>
    packed(data, `/ShadingType ${type} /ColorSpace /DeviceGray /BitsPerCoordinate 8 /BitsPerComponent 8 /BitsPerFlag 8 /Decode [0 255 0 255 0 1]`);
  // It covers the whole mesh, and so is split into 400.
  const patch = Buffer.from("00" + "0000005500aa00ff55ffaaffffffffaaff55ff00aa005500" + "00000000", "hex");
  const plane = "<< /ShadingType 1 /ColorSpace /DeviceGray /Matrix [600 0 0 600 0 0] /Function 3 0 R >>";
  // Packed twice, since once leaves a thousandth.
  const vast = (text, entries = "") => stream(deflateSync(deflateSync(text)).toString("latin1"), `/Filter [/FlateDecode /FlateDecode] ${entries}`);
  const embedding = (program) => setIn(["<< /Subtype /TrueType /BaseFont /A /FontDescriptor << /FontName /A /FontFile2 3 0 R >> >>"], vast(program));
  const tinted = (tint) => brief("/C cs 1 sc 0 0 9 9 re f", { resources: "/ColorSpace << /C [/Separation /A /DeviceGray 3 0 R] >>", more: [tint] });
  const numbers = `[${"1 ".repeat(16_000)}]`;
  const noted = (count, note) => brief("", { page: `/Annots [${"3 0 R ".repeat(count)}]`, more: [`<< /Rect [0 0 9 9] /AP << /N 5 0 R >> ${note} >>`, numbers, stream("", "/BBox [0 0 9 9]")] });
  const runs = Array.from({ length: 2000 }, (_, at) => `${at * 1e6} 3 0 R`).join(" ");
  const [address, longName] = [`https://a.example/${"a".repeat(100_000)}/`, `/${"a".repeat(100_000)}`];
  const [links, link] = [`/Annots [${"3 0 R ".repeat(4000)}]`, (to) => `<< /Subtype /Link /Rect [0 0 9 9] /A << /S /URI /URI ${to} >> >>`];
  // The first four of the tags name the next only once.
  const roles = tags.map((tag, at) => (at < 4 ? tag.replace(/(\d+ 0 R ){2}/, "$1") : tag).replace("/Div", "20 0 R"));
  // A compact font whose first dictionary is 60 million operators.
  const compact = Buffer.concat([Buffer.from("01000404" + "000101010241" + "000104" + "00000001" + "03938701", "hex"), Buffer.alloc(60e6 + 4)]);
  return {
    "references.pdf": referencesPdf(),
    "token.pdf": pages([stream(line(90, 700, "Brief for the appellee")), vast(`/${"a".repeat(70e6)} ri`)]),
    "metadata.pdf": brief("", { root: "/Metadata 3 0 R", more: [vast(`<r>${"<a/>".repeat(30e6)}</r>`, "/Type /Metadata /Subtype /XML")] }),
    "calculator.pdf": tinted(vast(`{${"1 ".repeat(60e6)}}`, "/FunctionType 4 /Domain [0 1] /Range [0 1]")),
    "arrays.pdf": setIn([mapped(0, 0)], vast(`1 beginbfrange <00> <ff> [${"[".repeat(130e6)}] endbfrange`)),
    "glyphs.pdf": setIn(Array.from({ length: 8 }, (_, at) => composite("Identity-H", `/CIDToGIDMap 3 0 R /DW ${at}`)), vast(Buffer.alloc(30e6, 1))),
    "calls.pdf": embedding(callingFont()),
    "operators.pdf": embedding(compact),
    "names.pdf": embedding(wordyFont()),
    "hints.pdf": embedding(trueType({ maxp: words(1, 0, 1, Array(13).fill(0)), fpgm: Buffer.alloc(130e6, Buffer.concat([Buffer.from([0x40, 255]), Buffer.alloc(255)])) })),
    "corners.pdf": noted(3200, "/Subtype /Polygon /Vertices 4 0 R"),
    "strokes.pdf": noted(55, `/Subtype /Ink /InkList [${"4 0 R ".repeat(60)}]`),
    "choices.pdf": noted(500, "/Subtype /Widget /FT /Ch /T (a) /Opt 4 0 R"),
    "values.pdf": noted(500, `/Subtype /Widget /FT /Ch /T (a) /V [${numbers}]`),
    "resources.pdf": noted(500, `/Subtype /Widget /FT /Tx /T (a) /DR << ${Array.from({ length: 16_000 }, (_, at) => `/K${at} 1`).join(" ")} >>`),
    "links.pdf": brief("", { page: links, more: [link("4 0 R"), `(${address})`] }),
    "base.pdf": brief("", { root: `/URI << /Base (${address}) >>`, page: links, more: [link("(a)")] }),
    "kinds.pdf": brief("", { page: links, more: [`<< /Rect [0 0 9 9] /Subtype ${longName} >>`] }),
    "roles.pdf": brief("", { root: "/StructTreeRoot 3 0 R /MarkInfo << /Marked true >>", page: "/StructParents 0", more: [tree, ...roles, longName] }),
    "policies.pdf": brief("/OC /L BDC EMC ".repeat(4000), { resources: `/Properties << /L << /Type /OCMD /OCGs [3 0 R] /P ${longName} >> >>`, more: ["<< /Type /OCG /Name (a) >>"] }),
    "runs.pdf": setIn([composite("Identity-V", `/W [${runs}] /W2 [${runs}]`)], numbers),
    "layers.pdf": brief("/OC /L BDC EMC", { resources: "/Properties << /L << /Type /OCMD /VE 3 0 R >> >>", more: [`[/And ${"3 0 R ".repeat(20)}]`] }),
    "segments.pdf": embedding(overlappingFont()),
    "triangles.pdf": shaded(1, "3 0 R", mesh(4, Buffer.alloc(60e6))),
    "patches.pdf": shaded(1, "3 0 R", mesh(6, Buffer.alloc(300_000 * patch.length, patch))),
    "planes.pdf": shaded(100, plane, stream("a", "/FunctionType 0 /Domain [0 1 0 1] /Range [0 1] /BitsPerSample 8 /Size [1 1]")),
    "widths.pdf": setIn([composite("Identity-H", "/W [0 2000000000 500]")]),
    "heights.pdf": setIn([composite("Identity-V", "/W2 [0 2000000000 500 250 880]")]),
    "letters.pdf": setIn(Array.from({ length: 40 }, mapped), stream("1 beginbfrange <000000> <fffff0> <00410041> endbfrange")),
    "targets.pdf": setIn([mapped(0, 0)], packed(`1 beginbfrange <0000> <ffff> <${"4e00".repeat(50_000)}> endbfrange`)),
    "samples.pdf": tinted(sampled),
    "tags.pdf": brief("", { root: "/StructTreeRoot 3 0 R /MarkInfo << /Marked true >>", page: "/StructParents 0", more: [tree, ...tags] }),
    "strings.pdf": brief("", { page: `/Annots [${"3 0 R ".repeat(600)}]`, more: [`<< /Subtype /Link /Contents (\xef\xbb\xbf${"a".repeat(100_000)}) >>`] }),
    "marks.pdf": brief("/A BMC EMC ".repeat(60_000) + line(90, 700, "Marked")),
    "notes.pdf": brief("", { page: "/Annots 3 0 R", more: [`[${"<<>>".repeat(63_000)}]`] }),
    "mask.pdf": picture(stream("a", `${gray(1)} /SMask 4 0 R`), stream("a", gray(15_000).replace("Component 8", "Component 1"))),
    "header.pdf": picture(stream(header, `${gray(1)} /Filter /DCTDecode`)),
  };
}

/** So many arrays, ten deep, that its page names. They are within every limit. */
export function nestedArraysPdf(count) {
  const nest = `${"[".repeat(10)}1${"]".repeat(10)}`;
  return pages([stream(line(90, 700, "Brief for the appellee"))], { page: `/PieceInfo [${nest.repeat(count / 10)}]` });
}

/** A few kilobytes of patterns, each painted with the next, that would take years to draw. */
export function nestedPatternsPdf(depth = 12) {
  const painted = "/Pattern cs /P scn 0 0 600 600 re f\n".repeat(10);
  const uses = (number) => `/Pattern << /P ${number} 0 R >>`;
  const tile = (content, resources) =>
    stream(content, `/PatternType 1 /PaintType 1 /TilingType 1 /BBox [0 0 50 50] /XStep 50 /YStep 50 /Resources << ${resources} >>`);
  const tiles = Array.from({ length: depth }, (_, level) => tile(painted, uses(level + 4)));
  return pages([stream(painted)], { resources: uses(3), more: [...tiles, tile("0 0 9 9 re f", "")] });
}

/** An honest form: one group of so many radio buttons, each of which looks itself up in the group. */
export function buttonsPdf(count) {
  const each = (make) => Array.from({ length: count }, (_, at) => make(at));
  const kids = each((at) => `${at + 5} 0 R`).join(" ");
  const group = `<< /FT /Btn /Ff 49152 /T (pick) /Kids [${kids}] /Opt [${each((at) => `(Item ${at})`).join("")}] >>`;
  const buttons = each((at) => `<< /Subtype /Widget /Parent 3 0 R /Rect [0 0 9 9] /AP << /N << /${at} 4 0 R >> >> >>`);
  const more = [group, stream("", "/BBox [0 0 9 9]"), ...buttons];
  const root = "/AcroForm << /Fields [3 0 R] >>";
  return pages([stream(line(90, 700, "Choose one"))], { root, page: `/Annots [${kids}]`, more });
}
