// The question that comes before every replay and cancellation.
import { html, render } from "../lit-html.js";
import { notice } from "./parts.js";
import { acted } from "./session.js";

export const VERBS = {
  replay: {
    word: "Replay",
    tone: "busy",
    jobs: "/v1/replays",
    effect:
      "Each order goes on from where it stopped. One whose card hold has expired gets a new hold first. Nothing is charged, reserved or shipped twice.",
  },
  cancel: {
    word: "Cancel",
    tone: "bad",
    jobs: "/v1/cancellations",
    effect:
      "Each stuck order's hold and stock are released, and it is not charged. Any other order is left alone. This can't be undone.",
  },
};

/**
 * Opens a dialog. `prepare` gives what it shows, and the `button` and `act` that go ahead, if anything can. The dialog stays open
 * when that fails, so that the same action can be sent again.
 */
export async function confirm(verb, title, prepare) {
  const dialog = document.body.appendChild(document.createElement("dialog"));
  let offer = { content: html`<p class="quiet">Looking…</p>` };
  let trouble = "";
  let busy = false;

  const attempt = async (work) => {
    [busy, trouble] = [true, ""];
    draw();
    try {
      await work();
    } catch (failure) {
      trouble = failure.message;
    }
    busy = false;
    draw();
  };
  const goAhead = async () => {
    await offer.act();
    dialog.close();
    acted();
  };
  const draw = () =>
    render(
      html`<div class="stack">
        <h2 id="question" tabindex="-1" autofocus>${title}</h2>
        ${offer.content}
        <p>${VERBS[verb].effect}</p>
        <div role="alert">${trouble && notice("bad", "That didn't work.", trouble)}</div>
        <footer class="row">
          <button @click=${() => dialog.close()}>Go back</button>
          ${offer.act ? html`<button class="filled ${VERBS[verb].tone}" aria-disabled=${busy} @click=${() => busy || attempt(goAhead)}>${offer.button}</button>` : ""}
        </footer>
      </div>`,
      dialog,
    );

  dialog.setAttribute("aria-labelledby", "question");
  dialog.addEventListener("close", () => dialog.remove());
  draw();
  dialog.showModal();
  await attempt(async () => {
    offer = await prepare();
  });
}
