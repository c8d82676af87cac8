/** Small helpers for building the page. Text always goes in as text, never as markup. */

export const byId = <E extends HTMLElement = HTMLElement>(id: string) => document.getElementById(id) as E;
export const input = (id: string) => byId<HTMLInputElement>(id);
export const onClick = (id: string, action: () => unknown) => byId(id).addEventListener("click", action);

export type Child = Node | string | false | null | undefined;
export type Tone = "good" | "warn" | "bad";

export function make<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  attributes: Record<string, string | undefined> = {},
  ...children: Child[]
): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) if (value) element.setAttribute(name, value);
  fill(element, ...children);
  return element;
}

export function fill(element: Element, ...children: Child[]) {
  element.replaceChildren(...children.filter((child): child is Node | string => Boolean(child)));
}

export function icon(name: string) {
  const [svg, use] = ["svg", "use"].map((tag) => document.createElementNS("http://www.w3.org/2000/svg", tag));
  svg.setAttribute("class", "icon");
  svg.setAttribute("aria-hidden", "true");
  use.setAttribute("href", `#i-${name}`);
  svg.append(use);
  return svg;
}

export function button(label: string, action: () => unknown, style = "") {
  const element = make("button", { class: `button ${style}` }, label);
  element.addEventListener("click", action);
  return element;
}

/** Leaves unchanged text alone, which a screen reader would otherwise read out again. */
export function setText(id: string, text: string) {
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

export function announce(text: string) {
  byId("announcer").textContent = text;
}

/** Resolves to whether the person agreed. */
export function confirm(title: string, detail: string, verb: string, style = "danger"): Promise<boolean> {
  setText("confirm-title", title);
  setText("confirm-detail", detail);
  setText("confirm-yes", verb);
  byId("confirm-yes").className = `button ${style}`;
  return ask("confirm");
}

/** Shows the dialog of this id, and resolves to whether the person pressed its `-yes` button. */
export function ask(id: string): Promise<boolean> {
  const { answer, answered } = showQuestion<true>(id);
  byId(`${id}-yes`).onclick = () => answer(true);
  byId(`${id}-no`).onclick = () => answer();
  return answered.then(Boolean);
}

/**
 * Shows the dialog of this id until `answer` is called, or it is closed in another way, which gives `undefined`.
 * An answer does not wait for the `close` event, which may come after the person's next click, or their next question.
 */
export function showQuestion<Answer>(id: string) {
  const dialog = byId<HTMLDialogElement>(id);
  let resolve: (value?: Answer) => void;
  const answered = new Promise<Answer | undefined>((settle) => (resolve = settle));
  dialog.onclose = () => void (dialog.open || resolve());
  dialog.showModal();
  return { answered, answer: (value?: Answer) => (dialog.close(), resolve(value)) };
}

/** Views change without the address, so that nothing is added to the browser's history. */
export function showView(name: "read" | "write" | "status") {
  for (const tab of document.querySelectorAll<HTMLElement>("[data-view]")) {
    tab.ariaCurrent = tab.dataset.view === name ? "page" : null;
    byId(tab.dataset.view!).hidden = tab.dataset.view !== name;
  }
  byId(name).querySelector<HTMLElement>("h2[tabindex], input")!.focus();
  dispatchEvent(new Event("viewchange"));
}

export const sleep = (ms: number) => new Promise<void>((wake) => setTimeout(wake, ms));
export const number = (value: number) => value.toLocaleString("en-US");
export const counted = (count: number, noun: string) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

export function size(bytes: number) {
  if (bytes < 1024) return counted(bytes, "byte");
  return bytes < 1024 ** 2 ? `${Math.ceil(bytes / 1024)} KB` : `${(bytes / 1024 ** 2).toFixed(1)} MB`;
}
