// Local times as users type them. A datetime-local input would silently discard a date without a time.

const DATE_PATTERN = /^\d{4}-\d\d-\d\d/;
const TIME_PATTERN = /^(?:[T\s]*([01]?\d|2[0-3]):([0-5]\d)(?::([0-5]\d))?)?$/;

export const TIME_INPUT_ATTRIBUTES = { type: "text", size: 17, placeholder: "YYYY-MM-DD hh:mm" };

/** Returns a text such as "2026-01-31 03:12:00". */
export function formatLocalTime(wallTimeMs) {
  const shifted = new Date(wallTimeMs - new Date(wallTimeMs).getTimezoneOffset() * 60_000);
  return shifted.toISOString().slice(0, 19).replace("T", " ");
}

/** `text` is a date, a time of today, or both. With `isEnd`, a date alone or a time with seconds means its end. */
export function parseLocalTime(text, isEnd = false) {
  const date = text.trim().match(DATE_PATTERN)?.[0] ?? formatLocalTime(Date.now()).slice(0, 10);
  const time = text.trim().replace(DATE_PATTERN, "").match(TIME_PATTERN);
  const result = new Date(`${date}T12:00`);
  if (!time || Number.isNaN(result.getTime()) || !formatLocalTime(result.getTime()).startsWith(date)) {
    throw new Error(`"${text}" is not a time. Enter it like 2026-01-31 03:12, 2026-01-31 or 03:12.`);
  }
  const [, hours = isEnd ? 24 : 0, minutes = 0, seconds = 0] = time;
  return result.setHours(hours, minutes, seconds) + (isEnd && time[3] ? 1000 : 0);
}

/** Returns the query parameters of a CSV export. A spreadsheet expects semicolons where the decimal separator is a comma. */
export function listCsvParameters() {
  return [
    ["timeZone", Intl.DateTimeFormat().resolvedOptions().timeZone],
    ["delimiter", (1.5).toLocaleString().includes(",") ? "semicolon" : "comma"],
  ];
}

function createTimeFilter(name, label, isEnd) {
  return { name, label, ...TIME_INPUT_ATTRIBUTES, parse: (text) => new Date(parseLocalTime(text, isEnd)).toJSON() };
}

export const TIME_FILTERS = [createTimeFilter("from", "From", false), createTimeFilter("to", "To", true)];
