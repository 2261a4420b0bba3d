// Numbers, money and times, as the reader's locale writes them.

// ISO 4217's minor units where they are not two. Intl's own table follows cash, and differs for a dozen currencies.
const DIGITS = {
  0: "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF",
  3: "BHD IQD JOD KWD LYD OMR TND",
  4: "CLF UYW",
};

function digitsOf(currency) {
  return Number(Object.keys(DIGITS).find((count) => DIGITS[count].includes(currency)) ?? 2);
}

/** The minor units in an amount such as 12.50, or null unless it is one. A comma is refused, since it may separate thousands. */
export function parseMoney(text, currency) {
  const [amount, whole, fraction = ""] = /^(\d{0,12})(?:\.(\d+))?$/.exec(text.trim()) ?? [];
  const digits = digitsOf(currency);
  return amount && fraction.length <= digits ? Number(whole + fraction.padEnd(digits, "0")) : null;
}

export function money(minorUnits, currency) {
  const digits = digitsOf(currency);
  const format = new Intl.NumberFormat(undefined, { style: "currency", currency, minimumFractionDigits: digits });
  // As a string, since dividing would round the largest totals.
  return format.format(`${minorUnits}E-${digits}`);
}

/** Whole from 10 up, and to one decimal below. */
export function number(value) {
  return value == null ? "–" : value.toLocaleString(undefined, { maximumFractionDigits: value < 10 ? 1 : 0 });
}

/** As in 2.25M. */
export function short(value) {
  return value.toLocaleString(undefined, { notation: "compact", maximumSignificantDigits: 3 });
}

export function millis(value) {
  return value == null ? "–" : `${number(value)} ms`;
}

export function counted(count, noun) {
  return `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** With its date, unless that is today. */
export function moment(time) {
  const date = new Date(time);
  const today = date.toDateString() === new Date().toDateString();
  return date.toLocaleString(undefined, today ? { timeStyle: "medium" } : { dateStyle: "medium", timeStyle: "short" });
}

/** One of the API's words, such as payment_unavailable, as a label. */
export function label(word) {
  return word[0].toUpperCase() + word.slice(1).replaceAll("_", " ");
}
