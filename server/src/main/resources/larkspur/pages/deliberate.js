// Every button that moves money or ends an order has the class "decisive". These pages change by themselves, so such a button
// can arrive under a pointer that was aimed at something else. It therefore takes no click just after it has appeared or moved.

/** Longer than a double click, and than it takes to hold a click back. */
const SETTLES_IN_MS = 700;

const places = new WeakMap();
/** What appears before the first press is part of the page's loading, and answers no question. */
let pressed = false;

/** In the layout, so that the reader's own scrolling is no move. */
function placeOf(button) {
  let [left, top] = [0, 0];
  for (let element = button; element; element = element.offsetParent) {
    left += element.offsetLeft;
    top += element.offsetTop;
  }
  return `${left},${top}`;
}

function shieldMovedButtons() {
  for (const button of document.querySelectorAll(".decisive")) {
    const place = placeOf(button);
    if (places.has(button) ? places.get(button) !== place : pressed) {
      button.animate({ pointerEvents: ["none", "none"] }, SETTLES_IN_MS);
    }
    places.set(button, place);
  }
}

new MutationObserver(shieldMovedButtons).observe(document.body, {
  subtree: true,
  childList: true,
  characterData: true,
  attributes: true,
});
addEventListener("resize", shieldMovedButtons);
addEventListener("pointerdown", () => {
  pressed = true;
});
