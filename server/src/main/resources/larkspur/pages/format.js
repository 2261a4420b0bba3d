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

function partOf(type, options, locale) {
  const parts = new Intl.NumberFormat(locale, options).formatToParts(1e6);
  return parts.find((part) => part.type === type)?.value ?? "";
}

/** With Latin digits and separators in place of the locale's own, and without the marks that set the direction of writing. */
function plain(text, locale) {
  const digits = [...new Intl.NumberFormat(locale, { useGrouping: false }).format(9876543210)].reverse();
  return text
    .normalize("NFKC")
    .replace(/\p{Cf}/gu, "")
    .replace(/\p{Nd}/gu, (digit) => (digits.includes(digit) ? digits.indexOf(digit) : digit))
    .replaceAll("\u066b", ".")
    .replaceAll("\u066c", ",")
    .toUpperCase()
    .trim();
}

/** The text without its currency's own code or sign. Another currency's stays, and makes it no amount. */
function withoutCurrency(text, currency, locale) {
  const signs = ["symbol", "narrowSymbol"].map((currencyDisplay) =>
    partOf("currency", { style: "currency", currency, currencyDisplay }, locale),
  );
  return [currency, ...signs].reduce(
    (rest, sign) => {
      const mark = plain(sign, locale);
      return (
        rest.startsWith(mark) ? rest.slice(mark.length) : rest.endsWith(mark) ? rest.slice(0, -mark.length) : rest
      ).trim();
    },
    plain(text, locale),
  );
}

/**
 * The minor units in an amount such as 12.50, 12,50 €, $1,000.00 or 1 000, or null unless it is one. A lone separator before three
 * digits may mean thousands or decimals, and counts only where the reader's locale and the currency leave one reading.
 */
export function parseMoney(text, currency, locale) {
  const digits = digitsOf(currency);
  const amount = withoutCurrency(text, currency, locale);
  const [lone, separator] = /^[1-9]\d{0,2}([.,])\d{3}$/.exec(amount) ?? [];
  const groups = separator === plain(partOf("group", {}, locale), locale);
  if (lone && groups === digits >= 3) {
    return null;
  }
  const shape =
    /^(?<whole>\d{0,12}|[1-9]\d{0,2}(?<group>[., '’])(?:\d{2,3}\k<group>){0,3}\d{3})(?:(?<point>[.,])(?<fraction>\d+))?$/;
  const {
    whole = "",
    group,
    point,
    fraction = "",
  } = shape.exec(groups ? amount.replace(separator, "") : amount)?.groups ?? {};
  const isAmount = whole + fraction !== "" && fraction.length <= digits && (!point || point !== group);
  return isAmount ? Number(whole.replace(/\D/g, "") + fraction.padEnd(digits, "0")) : null;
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
