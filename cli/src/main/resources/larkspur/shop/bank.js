// Stands in for the challenge and the card form that a payment provider's script would show.
import { html, render } from "./lit-html.js";

const FORMS = {
  action: {
    title: "Demo Bank",
    question: "Larkspur Market asks for a payment from your card. Is this you?",
    answers: { approve: "Yes, approve it", refuse: "No, refuse it" },
  },
  payment_token: {
    title: "Another card",
    question: "Which card would you like to pay with?",
    answers: { good_card: "One that works", declined_card: "One that is declined" },
  },
};

/** What the shopper answers to a payment's need, or "" if they close the form or one is open already. */
export async function askShopper(need) {
  if (document.querySelector("dialog")) {
    return "";
  }
  const { title, question, answers } = FORMS[need];
  const opener = document.activeElement;
  const dialog = document.body.appendChild(document.createElement("dialog"));
  dialog.ariaLabel = title;
  render(
    html`<form method="dialog" class="card stack">
      <h2>${title}</h2>
      <p>${question}</p>
      <div class="row">
        <button value="">Not now</button>
        ${Object.entries(answers).map(([answer, words]) => html`<button value=${answer}>${words}</button>`)}
      </div>
    </form>`,
    dialog,
  );
  dialog.showModal();
  return new Promise((resolve) =>
    dialog.addEventListener("close", () => {
      dialog.remove();
      // A dialog gives the focus back by itself, but not to a frame.
      opener.focus({ preventScroll: true });
      resolve(dialog.returnValue);
    }),
  );
}
