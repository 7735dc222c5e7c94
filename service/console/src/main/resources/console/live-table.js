// Tables that reload their rows when an event says that they may have changed.

import { getResource } from "./api.js";
import { createButton, createElement, createStationLink, showError, updateChildren } from "./dom.js";
import { getStationName } from "./station-names.js";

const PAGE_ROW_COUNT = 100;
const POLL_INTERVAL_MS = 1000;

/** The columns that name the command of a decision, permit or override. */
export const COMMAND_COLUMNS = {
  Station: (row) => getStationName(row.station),
  Command: (row) => [
    row.synchronize ? "SYNCHRONIZE " : `${row.action} `,
    createStationLink(row.device, row.station, row.device),
  ],
};

/**
 * `columns` maps each heading to a function from a row to its cell content. `loadRows` may be asynchronous. A long list
 * has pages. Whenever another row is the first to satisfy `options.isCurrentRow`, the table shows its page.
 * `options.actions` is shown beside the title.
 */
export function createLiveTable(title, columns, loadRows, options = {}) {
  const { isCurrentRow = () => false, pageRowCount = PAGE_ROW_COUNT } = options;
  let rows = [];
  let startedLoadCount = 0;
  let shownLoadNumber = 0;
  let pageIndex = 0;
  let currentRowIndex = -1;
  let showsAllRows = false;
  const pager = createElement("div", { class: "actions pager" });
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
      { "data-key": row.id, class: isCurrentRow(row) && "current" },
      Object.values(columns).map((getCell) => createElement("td", {}, getCell(row))),
    );

  function createPagerButton(label, isEnabled, update) {
    const onClick = () => {
      update();
      renderRows();
    };
    return Object.assign(createButton(label, onClick, "repeatable"), { disabled: !isEnabled });
  }

  function renderRows() {
    const pageCount = showsAllRows ? 1 : Math.ceil(rows.length / pageRowCount);
    pageIndex = Math.max(0, Math.min(pageIndex, pageCount - 1));
    const start = pageIndex * pageRowCount;
    const visibleRows = showsAllRows ? rows : rows.slice(start, start + pageRowCount);
    count.textContent =
      pageCount > 1 ? `${start + 1}–${start + visibleRows.length} of ${rows.length}` : rows.length || "none";
    head.hidden = rows.length === 0;
    updateChildren(body, visibleRows.map(createRow));
    updateChildren(
      pager,
      pageCount > 1 && [
        createPagerButton("Previous", pageIndex > 0, () => pageIndex--),
        createPagerButton("Next", pageIndex < pageCount - 1, () => pageIndex++),
        createPagerButton("Show all", true, () => {
          showsAllRows = true;
        }),
      ],
    );
  }

  return {
    element: createElement(
      "section",
      {},
      createElement("div", { class: "table-title" }, createElement("h2", {}, title, count), options.actions, pager),
      createElement("table", {}, head, body),
    ),
    async reloadRows() {
      const loadNumber = ++startedLoadCount;
      const loadedRows = await loadRows();
      if (loadNumber < shownLoadNumber) {
        return;
      }
      shownLoadNumber = loadNumber;
      rows = loadedRows;
      const index = rows.findIndex(isCurrentRow);
      if (index >= 0 && index !== currentRowIndex) {
        pageIndex = Math.floor(index / pageRowCount);
      }
      currentRowIndex = index;
      renderRows();
    },
  };
}

/**
 * Returns a table of the archive route `path`, whose pages have a `nextCursor`. `listRows` extracts the rows of one.
 * Call `showFirstPage` when the result of `createQuery` changes.
 */
export function createCursorTable(title, columns, path, listRows, createQuery = () => []) {
  const actions = createElement("div", { class: "actions" });
  let cursors = [];
  let nextCursor = null;

  function showPage(newCursors) {
    cursors = newCursors;
    return table.reloadRows();
  }

  async function loadPage() {
    const parameters = new URLSearchParams([
      ...createQuery(),
      ...cursors.slice(-1).map((cursor) => ["cursor", cursor]),
    ]);
    return await getResource(`${path}?${parameters}`);
  }

  async function loadRows() {
    const requestedCursors = cursors;
    const page = await loadPage().catch((error) => ({ error }));
    if (requestedCursors === cursors) {
      nextCursor = page.nextCursor;
      updateChildren(
        actions,
        nextCursor && createButton("Older", () => showPage([...cursors, nextCursor])),
        cursors.length > 0 && createButton("Newer", () => showPage(cursors.slice(0, -1))),
        nextCursor &&
          listRows(page).length === 0 &&
          createElement("span", {}, "No match so far. Older records have not been searched yet."),
        page.error && createElement("span", { class: "error-text", role: "alert" }, page.error.message),
      );
    }
    return page.error ? [] : listRows(page);
  }

  const table = createLiveTable(title, columns, loadRows, { actions });
  return { ...table, showFirstPage: () => showPage([]) };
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
