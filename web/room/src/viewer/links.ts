/** Makes the citations in a document into links. They have no address, so a browser can neither prefetch nor remember them. */

import { make } from "../dom.ts";
import { type Citation, findCitations } from "./citations.ts";

export type OnCitation = (citation: Citation) => void;

/** A paragraph's contents. */
export function linked(text: string, onCitation: OnCitation): (Node | string)[] {
  const parts = [];
  let at = 0;
  for (const citation of findCitations(text)) {
    parts.push(text.slice(at, citation.start), link(citation, onCitation, text.slice(citation.start, citation.end)));
    at = citation.end;
  }
  return [...parts, text.slice(at)];
}

/** Lays links over a PDF's page. PDF.js rebuilds the page's own text when it marks what was found, so they cannot be in that. */
export function layLinksOver(page: HTMLElement, onCitation: OnCitation) {
  page.querySelector(".citations")?.remove();
  const layer = page.querySelector(".textLayer");
  if (!layer) return;
  const nodes: { node: Node; start: number }[] = [];
  let text = "";
  for (const walker = document.createTreeWalker(layer); walker.nextNode();) {
    const node = walker.currentNode;
    if (node instanceof Text) nodes.push({ node, start: text.length });
    text += node instanceof Text ? node.data : node.nodeName === "BR" ? "\n" : "";
  }
  const frame = page.getBoundingClientRect();
  const links = findCitations(text).flatMap((citation) =>
    linesOf(nodes, citation).map(({ left, top, right, bottom }, line) => {
      const element = link(citation, onCitation);
      // One stop for the keyboard, however many lines it takes.
      if (line === 0) element.ariaLabel = [citation.parties, citation.reported].filter(Boolean).join(", ");
      else Object.assign(element, { tabIndex: -1, ariaHidden: "true" });
      element.style.left = `${(100 * (left - frame.left)) / frame.width}%`;
      element.style.top = `${(100 * (top - frame.top)) / frame.height}%`;
      element.style.width = `${(100 * (right - left)) / frame.width}%`;
      element.style.height = `${(100 * (bottom - top)) / frame.height}%`;
      return element;
    }),
  );
  page.append(make("div", { class: "citations" }, ...links));
}

/** One box for each line that the citation is on. */
function linesOf(nodes: { node: Node; start: number }[], citation: Citation) {
  const lines: { left: number; top: number; right: number; bottom: number }[] = [];
  for (const { node, start } of nodes) {
    const [from, to] = [Math.max(citation.start - start, 0), Math.min(citation.end - start, node.textContent!.length)];
    if (from >= to) continue;
    const range = new Range();
    range.setStart(node, from);
    range.setEnd(node, to);
    const { left, top, right, bottom } = range.getBoundingClientRect();
    const last = lines.at(-1);
    if (last && Math.abs(top - last.top) < (bottom - top) / 2) last.right = Math.max(last.right, right);
    else if (right > left) lines.push({ left, top, right, bottom });
  }
  return lines;
}

function link(citation: Citation, onCitation: OnCitation, text?: string): HTMLElement {
  const element = make("span", { class: "citation", role: "link", tabindex: "0" }, text);
  // A drag that selects some of it, and the second half of a double click, are no wish to go there.
  element.onclick = ({ detail }) =>
    void (detail <= 1 && (!text || getSelection()!.isCollapsed) && onCitation(citation));
  element.onkeydown = ({ key, repeat }) => void (key === "Enter" && !repeat && onCitation(citation));
  return element;
}
