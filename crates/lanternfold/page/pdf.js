// Shows a PDF as pictures that the room draws, under unseen text to select, find and read aloud.

import * as api from "./api.js";
import { make } from "./dom.js";

const ruler = new OffscreenCanvas(1, 1).getContext("2d");
const RULER_SIZE = 100;
ruler.font = `${RULER_SIZE}px serif`;
/** The part of a line's height that lies above its baseline. */
const ASCENT = 0.84;

/** Resolves to one element for each page. Pages are drawn when they come near, from `bytes`: never by a retrieval. */
export async function pdfSheets(bytes, scroller, signal) {
  const pages = await api.pdfText(bytes, signal);
  const sheets = pages.map((page, index) => sheet(page, `Page ${index + 1} of ${pages.length}`));
  const near = new Set();
  const drawn = new Set();
  let drawing = false;

  // One at a time, and only pages still near, so that fast scrolling builds no queue.
  async function drawNear() {
    if (drawing) return;
    drawing = true;
    for (const element of near) {
      if (drawn.has(element)) continue;
      drawn.add(element);
      // Finer than the screen, so that it stays sharp when zoomed.
      const width = Math.min(4096, Math.round(element.clientWidth * Math.max(2, 1.5 * devicePixelRatio)));
      await api.pdfPicture(bytes, sheets.indexOf(element) + 1, width, signal).then(
        (png) => element.prepend(picture(png)),
        () => element.prepend(make("p", {}, "This page could not be drawn.")),
      );
    }
    drawing = false;
  }

  const observer = new IntersectionObserver(
    (changes) => {
      for (const { target, isIntersecting } of changes) isIntersecting ? near.add(target) : near.delete(target);
      drawNear();
    },
    // On a narrow screen the whole page scrolls instead.
    { root: getComputedStyle(scroller).overflowY === "auto" ? scroller : document, rootMargin: "100% 0px" },
  );
  sheets.forEach((element) => observer.observe(element));
  signal.addEventListener("abort", () => observer.disconnect());
  return sheets;
}

function picture(png) {
  const image = Object.assign(new Image(), { alt: "", src: URL.createObjectURL(png) });
  image.onload = () => URL.revokeObjectURL(image.src);
  return image;
}

function sheet({ width, height, lines }, label) {
  const element = make("div", { class: "sheet pdf", role: "group", "aria-label": label });
  element.style.aspectRatio = `${width} / ${height}`;
  const scaled = (points) => `${(100 * points) / width}cqw`;
  for (const { text, left, right, baseline, size } of lines) {
    const line = make("span", {}, text);
    const naturalWidth = (ruler.measureText(text).width * size) / RULER_SIZE;
    Object.assign(line.style, {
      left: scaled(left),
      top: scaled(baseline - ASCENT * size),
      fontSize: scaled(size),
      transform: `scaleX(${(right - left) / naturalWidth})`,
    });
    element.append(line, make("br"));
  }
  return element;
}
