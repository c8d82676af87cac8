// A real mouse in a page that may redraw at any moment. No element is kept from one call into the page to the next.

/** Resolves to whether the element got the click. If it did not, nothing else did. */
export async function tryToClick(page, selector, label, { offset, count } = {}) {
  const point = await page.evaluate(aim, selector, label, offset ?? null, true);
  if (!point) return false;
  await page.mouse.click(...point, { count });
  // Only a click that has arrived makes the page leave.
  return page.evaluate(() => window.endAiming?.() ?? true).catch(() => true);
}

export async function tryToHover(page, selector) {
  const point = await page.evaluate(aim, selector, "", null, false);
  if (point) await page.mouse.move(...point);
  return Boolean(point);
}

/** Runs in the page. Gives the element's middle, or `offset` if that is nearer its corner, if it is visible, enabled and not covered. */
function aim(selector, label, offset, isToClick) {
  const find = () =>
    [...(document.querySelector("dialog[open]") ?? document).querySelectorAll(selector)].find(
      (one) => one.checkVisibility() && (one.ariaLabel ?? one.textContent).trim().startsWith(label),
    );
  const element = find();
  if (!element || element.disabled) return null;

  function reachablePoint() {
    const box = [...element.getClientRects()].find(({ width, height }) => width >= 1 && height >= 1);
    if (!box) return null;
    const point = [box.left + Math.min(box.width / 2, offset?.x ?? Infinity), box.top + Math.min(box.height / 2, offset?.y ?? Infinity)].map(Math.round);
    return element.contains(document.elementFromPoint(...point)) ? point : null;
  }
  const point = reachablePoint() ?? (element.scrollIntoView({ block: offset ? "start" : "center", inline: "center" }), reachablePoint());
  if (!point || !isToClick) return point;

  let hasArrived = false;
  function guard(event) {
    hasArrived ||= event.detail <= 1 && Boolean(find()?.contains(event.target));
    if (!hasArrived) (event.preventDefault(), event.stopImmediatePropagation());
  }
  addEventListener("click", guard, true);
  window.endAiming = () => (removeEventListener("click", guard, true), hasArrived);
  return point;
}
