// The question that comes before every replay, cancellation, dismissal, pass, refund and erasure.
import "../deliberate.js";
import { html, render } from "../lit-html.js";
import { notice } from "./parts.js";
import { acted, changed } from "./session.js";

export const VERBS = {
  replay: {
    word: "Replay",
    tone: "busy",
    jobs: "/v1/replays",
    effect:
      "Each order goes on from where it stopped. One whose card hold has expired gets a new hold first. Nothing is charged, reserved or shipped twice.",
    effectOnRefused:
      "Each refused call is sent again. If a capture found its hold gone, the card is authorized again and charged once. A letter comes back if the provider still refuses.",
    refusal:
      "an order is being cancelled or dismissed, or has a failed capture that the job leaves out, or else the nodes' logs say why",
  },
  cancel: {
    word: "Cancel",
    tone: "bad",
    jobs: "/v1/cancellations",
    effect:
      "Each stuck order's hold and stock are released, and it is not charged. Any other order is left alone. This can't be undone.",
    effectOnOne: "All that was done for it is undone, and it is not charged. This can't be taken back.",
    refusal: "a job cancels only stuck orders",
  },
  dismiss: {
    word: "Dismiss",
    tone: "bad",
    jobs: "/v1/dismissals",
    effect:
      "Each refused capture or undo is given up, so settle it with the provider first. An order whose capture is dismissed stays unpaid. This can't be undone.",
    refusal: "all of an order's dead letters must be refusals, and must match",
  },
  pass: {
    word: "Pass",
    tone: "busy",
    effect: "The order goes on, and is charged unless something else stops it. This can't be undone.",
  },
  refund: {
    word: "Refund",
    tone: "bad",
    effect: "The money goes back to the card, and the delivery goes ahead. This can't be undone.",
  },
  erase: {
    word: "Erase",
    tone: "bad",
    effect:
      "All of this customer's orders lose their addresses and metadata, and keep their items, money and status. This can't be undone.",
  },
};

export const isInDoubt = (failure) =>
  failure.status === 0 || (failure.status >= 500 && failure.code !== "order_unknown");

/** What each dialog has sent and has had no answer to, in words. */
const underWay = new Map();

/** "Go back" can't take a request back, so every view shows it until it ends. */
export function actionsUnderWay() {
  return [...underWay]
    .filter(([dialog]) => !dialog.open)
    .map(([, words]) => notice("warn", "Sent, and not answered yet.", `${words}. It may still take effect.`));
}

/**
 * Opens a dialog. `prepare` gives what it shows, and the `button` and `act` that go ahead, if anything can. The dialog stays open
 * when that fails, so that the same action can be sent again. Only a 4xx or order_unknown says that it was not carried out.
 * It also stays to show any notice that `act` returns. An offer's `sum` is read anew after each input, and its words go on the button.
 */
export async function confirm(verb, title, prepare) {
  const dialog = document.body.appendChild(document.createElement("dialog"));
  let offer = { content: html`<p class="quiet">Looking…</p>` };
  let trouble = "";
  let busy = false;

  const attempt = async (work, isAction = false) => {
    [busy, trouble] = [true, ""];
    draw();
    try {
      trouble = (await work()) ?? "";
    } catch (failure) {
      if (failure.message.startsWith("No provider has taken a note")) {
        failure.message = "It is recorded, and takes effect when its provider is back.";
      }
      trouble =
        isAction && isInDoubt(failure)
          ? notice(
              "warn",
              "It may have started.",
              `${failure.message} Press the button again to make sure: nothing is done twice.`,
            )
          : notice("bad", "That didn't work.", failure.message);
    }
    busy = false;
    draw();
    // After Go back, the dialog is the only place that could say how an action ended.
    if (isAction && trouble && !dialog.open) {
      document.body.append(dialog);
      dialog.showModal();
    }
  };
  const words = () => [offer.button, offer.sum?.()].filter(Boolean).join(" · ");
  const goAhead = async () => {
    underWay.set(dialog, [words(), offer.subject].filter(Boolean).join(": "));
    const remark = await offer.act().finally(() => {
      underWay.delete(dialog);
      changed();
      acted();
    });
    if (remark) {
      // It has been carried out, so there is nothing left to press.
      offer = { ...offer, act: null };
      return remark;
    }
    dialog.close();
    // The button that opened the dialog may go with the action, and would take the focus with it.
    (document.querySelector("#jobs") ?? document.querySelector("h1")).focus();
  };
  const submit = (event) => {
    event.preventDefault();
    if (!busy) {
      attempt(goAhead, true);
    }
  };
  const draw = () =>
    render(
      html`<form class="stack" @submit=${submit} @input=${draw}>
        <h2 id="question" tabindex="-1" autofocus>${title}</h2>
        ${offer.content}
        <p>${offer.effect ?? VERBS[verb].effect}</p>
        <div role="alert">${trouble}</div>
        <footer class="row">
          <button type="button" class="harmless" @click=${() => dialog.close()}>Go back</button>
          ${offer.act ? html`<button class="filled ${VERBS[verb].tone}" aria-disabled=${busy}>${words()}</button>` : ""}
        </footer>
      </form>`,
      dialog,
    );

  dialog.setAttribute("aria-labelledby", "question");
  dialog.addEventListener("close", () => {
    dialog.remove();
    changed();
  });
  addEventListener("hashchange", () => dialog.close(), { once: true });
  draw();
  dialog.showModal();
  await attempt(async () => {
    offer = await prepare();
  });
}
