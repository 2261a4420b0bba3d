// A press decides only what its reader has had time to see. That holds for every button of every page, unless it has the class
// "harmless": one that neither moves money nor ends anything, and that people press quickly or again and again.

/** Longer than a double click, and than it takes to hold a click back. */
const SETTLES_IN_MS = 700;
const GUARDED = "button:not(.harmless)";
/** Names a shield that keeps keys off too. A button that has only moved needs none, since the focus moves with it. */
const UNREAD = "unread";

/** @type {WeakMap<Element, {place: string, words: string}>} */
const shown = new WeakMap();
/** What appears before the first press is part of the page's loading, and answers no question. */
let pressed = false;
let keyIsHeld = false;

/** In the layout, so that the reader's own scrolling is no move. */
function placeOf(button) {
  let [left, top] = [0, 0];
  for (let element = button; element; element = element.offsetParent) {
    left += element.offsetLeft;
    top += element.offsetTop;
  }
  return `${left},${top}`;
}

function shield(button, id = "") {
  button.animate({ pointerEvents: ["none", "none"] }, { id, duration: SETTLES_IN_MS });
}

/** These pages change by themselves, so a button can arrive under a pointer that was aimed at something else. */
function shieldChangedButtons() {
  for (const button of document.querySelectorAll(GUARDED)) {
    const [before, now] = [shown.get(button), { place: placeOf(button), words: button.textContent }];
    // A dialog may answer a press in a frame, which this page can't hear.
    if (before ? before.words !== now.words : pressed || button.closest("dialog")) {
      shield(button, UNREAD);
    } else if (before && before.place !== now.place) {
      shield(button);
    }
    shown.set(button, now);
  }
}

/** Enter in a field would press a button that its typist need not have looked at, so it only leads there. */
function leadToButton(event) {
  const field = event.key === "Enter" && !event.isComposing ? event.target.closest("input, select") : null;
  const button = field?.form?.querySelector("button:not([type=button])");
  if (button?.matches(GUARDED)) {
    event.preventDefault();
    button.focus();
    shield(button, UNREAD);
  }
}

/** Keys press a button by a click too, whose `detail` is 0. A pointer's counts the clicks in a row. */
function dropHastyClick(event) {
  const button = event.target.closest(GUARDED);
  const repeated = event.detail === 0 ? keyIsHeld : event.detail > 1;
  if (button && (repeated || button.getAnimations().some(({ id }) => id === UNREAD))) {
    event.preventDefault();
    event.stopPropagation();
  }
}

new MutationObserver(shieldChangedButtons).observe(document.body, {
  subtree: true,
  childList: true,
  characterData: true,
  attributes: true,
});
addEventListener("resize", shieldChangedButtons);
addEventListener("click", dropHastyClick, { capture: true });
addEventListener("pointerdown", () => {
  pressed = true;
});
addEventListener("keydown", (event) => {
  [pressed, keyIsHeld] = [true, event.repeat];
  leadToButton(event);
});
addEventListener("keyup", () => {
  keyIsHeld = false;
});
