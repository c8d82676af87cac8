/** The worker that parses one PDF. The order matters: the limits are in place before PDF.js runs. */

import "./pdf-limits.ts";
import "pdfjs-dist/legacy/build/pdf.worker.mjs";
