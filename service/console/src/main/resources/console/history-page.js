// Searches the logged decisions.

import { getResource } from "./api.js";
import { createBadge, createButton, createElement } from "./dom.js";
import { COMMAND_COLUMNS, createLiveTable, createTablePage } from "./live-table.js";

const FILTERS = [
  ["user", "User", "text"],
  ["station", "Station id", "text"],
  ["device", "Device id", "text"],
  ["from", "From", "datetime-local"],
  ["to", "To", "datetime-local"],
];

const COLUMNS = {
  Time: (decision) => new Date(decision.wallTimeMs).toLocaleString(),
  Version: (decision) => decision.networkVersion,
  User: (decision) => decision.user,
  ...COMMAND_COLUMNS,
  Outcome: (decision) => createBadge(decision.outcome),
  Reasons: (decision) =>
    [...decision.reasons.map((reason) => reason.message), ...decision.notes].map((text) =>
      createElement("p", {}, text),
    ),
};

export function createHistoryPage() {
  const query = new URLSearchParams();
  let nextCursor = null;

  function setParameter(name, value) {
    query.delete("cursor");
    if (value) {
      query.set(name, value);
    } else {
      query.delete(name);
    }
    page.invalidateRows();
  }

  function createFilter([name, label, type]) {
    const onchange = ({ target: { value } }) =>
      setParameter(name, value && type !== "text" ? new Date(value).toISOString() : value);
    return createElement(
      "label",
      {},
      createElement("span", {}, label),
      createElement("input", { type, name, onchange }),
    );
  }

  async function loadDecisions() {
    const result = await getResource(`/v1/decisions?${query}`);
    nextCursor = result.nextCursor;
    olderButton.hidden = !nextCursor;
    return result.decisions;
  }

  const olderButton = createButton("Older", () => setParameter("cursor", nextCursor));
  const refusedOnly = createElement("input", {
    type: "checkbox",
    onchange: () => setParameter("outcome", refusedOnly.checked && "REFUSED"),
  });
  const toolbar = createElement(
    "div",
    { class: "filters" },
    FILTERS.map(createFilter),
    createElement("label", { class: "checkbox" }, createElement("span", {}, "Refused only"), refusedOnly),
    createButton("Newest", () => setParameter("cursor", null)),
    olderButton,
  );
  const page = createTablePage("decision", [createLiveTable("Decisions", COLUMNS, loadDecisions)], toolbar);
  return page;
}
