// Tables that reload their rows when an event says that they may have changed.

import { createElement, createStationLink, showError, updateChildren } from "./dom.js";
import { getStationName } from "./station-names.js";

const MAX_ROW_COUNT = 200;
const POLL_INTERVAL_MS = 1000;

/** The columns that name the command of a decision, permit or override. */
export const COMMAND_COLUMNS = {
  Station: (row) => getStationName(row.station),
  Command: (row) => [`${row.action} `, createStationLink(row.device, row.station, row.device)],
};

/** `columns` maps each heading to a function from a row to its cell content. `loadRows` may be asynchronous. */
export function createLiveTable(title, columns, loadRows) {
  const count = createElement("small");
  const body = createElement("tbody");
  const head = createElement(
    "thead",
    {},
    createElement(
      "tr",
      {},
      Object.keys(columns).map((heading) => createElement("th", {}, heading)),
    ),
  );
  const createRow = (row) =>
    createElement(
      "tr",
      { "data-key": row.id },
      Object.values(columns).map((getCell) => createElement("td", {}, getCell(row))),
    );
  return {
    element: createElement(
      "section",
      {},
      createElement("h2", {}, title, count),
      createElement("table", {}, head, body),
    ),
    async reloadRows() {
      const rows = await loadRows();
      count.textContent =
        rows.length > MAX_ROW_COUNT ? `first ${MAX_ROW_COUNT} of ${rows.length}` : rows.length || "none";
      updateChildren(body, rows.slice(0, MAX_ROW_COUNT).map(createRow));
    },
  };
}

/** Returns a page that reloads `tables` after each event of `types`, and periodically for changes that have no event. */
export function createTablePage(types, tables, toolbar) {
  let reloadTimeMs = -Infinity;
  let isLoading = false;

  function invalidateRows() {
    reloadTimeMs = -Infinity;
  }

  async function onEvent(type) {
    if (type !== "heartbeat") {
      invalidateRows();
    } else if (!isLoading && performance.now() - reloadTimeMs > POLL_INTERVAL_MS) {
      isLoading = true;
      reloadTimeMs = performance.now();
      await Promise.all(tables.map((table) => table.reloadRows())).catch(showError);
      isLoading = false;
    }
  }

  const element = createElement(
    "div",
    { class: "page" },
    toolbar,
    tables.map((table) => table.element),
  );
  return { element, query: { types }, onEvent, invalidateRows };
}
