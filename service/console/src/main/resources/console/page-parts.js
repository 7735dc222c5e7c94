// Small parts that the list and report pages share.

import { createField } from "./dialog.js";
import { createElement, createStationLink, setPageParameters } from "./dom.js";
import { getStationName } from "./station-names.js";

export const STATION_COLUMN = { Station: (row) => createStationLink(getStationName(row.station), row.station) };

/** Returns "1 load" or "2 loads". */
export function formatCount(count, noun) {
  return `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;
}

/** Returns "7.5 MW" or "1,250 MW". */
export function formatPower(powerMw) {
  return `${powerMw.toLocaleString(undefined, { maximumFractionDigits: powerMw < 100 ? 1 : 0 })} MW`;
}

export function sumField(rows, field) {
  return rows.reduce((sum, row) => sum + row[field], 0);
}

export function formatUrl(page, parameters) {
  return `#${page}?${new URLSearchParams(parameters)}`;
}

export function createPageLink(label, page, parameters = {}) {
  return createElement("a", { href: formatUrl(page, parameters) }, label);
}

export function createNote(...content) {
  return createElement("div", { class: "note" }, content);
}

/** Returns who has signed a request that needs two users, and why. */
export function createSignatures(attestations) {
  return attestations.map(({ user, justification }) =>
    createElement("p", { class: "signature user-text" }, `Signed by ${user}: ${justification}`),
  );
}

export function createProgress(value, max) {
  return createElement(
    "span",
    { class: "progress" },
    createElement("progress", { value, max }),
    ` ${value.toLocaleString()} of ${max.toLocaleString()}`,
  );
}

/** `figures` maps each label to a number or text. */
export function createFigures(figures) {
  return createElement(
    "div",
    { class: "figures" },
    Object.entries(figures).map(([label, value]) =>
      createElement(
        "div",
        {},
        createElement("strong", {}, value.toLocaleString()),
        " ",
        createElement("small", {}, label),
      ),
    ),
  );
}

/** Returns input `fields` that are bound to `parameters` and the URL. With `eventType` "change", typing has no effect until it ends. */
export function createFilters(fields, parameters, onChange, eventType = "input") {
  function applyFilter({ target }) {
    parameters.set(target.name, target.value);
    setPageParameters([...parameters].filter(([, value]) => value));
    onChange();
  }
  return createElement(
    "div",
    { class: "filters", [`on${eventType}`]: applyFilter },
    fields.map((field) => createField({ ...field, parse: null, value: parameters.get(field.name) })),
  );
}

/** Returns whether each word of the parameter `text` occurs in one of `texts`, in any letter case. */
export function matchesText(parameters, ...texts) {
  const content = texts.join(" ").toLowerCase();
  return (parameters.get("text") ?? "")
    .toLowerCase()
    .split(/\s+/)
    .every((word) => content.includes(word));
}

/** Returns the query of those `fields` that are not blank in `parameters`. A field's `parse` converts its text, or throws. */
export function createFilterQuery(fields, parameters) {
  const getText = ({ name }) => parameters.get(name)?.trim();
  return new URLSearchParams(
    fields.filter(getText).map((field) => [field.name, field.parse?.(getText(field)) ?? getText(field)]),
  );
}
