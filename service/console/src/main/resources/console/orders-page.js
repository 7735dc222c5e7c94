// The list of switching orders. With parameters, the page shows one order or an uploaded schedule instead.

import { encodePath, getResource, getUser, submitRequest } from "./api.js";
import { openDialog } from "./dialog.js";
import { createBadge, createButton, createElement, createLongList, formatTime, updateChildren } from "./dom.js";
import { createPoller, followList } from "./live-data.js";
import { createLiveTable } from "./live-table.js";
import { createPrecondition } from "./order-actions.js";
import { createOrderPage } from "./order-page.js";
import { isActiveOrder, isStoppedOrder } from "./order-run.js";
import { createFilters, createPageLink, createProgress, formatCount, matchesText } from "./page-parts.js";
import { createSchedulePage, createUploadButtons } from "./schedule-page.js";

const APPROVAL_POLL_INTERVAL_MS = 5000;

const isOwnOrder = (order) => isActiveOrder(order) && (order.operator ?? order.author) === getUser().name;

const SELECTIONS = new Map([
  ["active", isActiveOrder],
  ["ready to start", (order) => order.state === "READY" && order.waitsFor.length === 0 && !order.isApprovalLapsed],
  ["awaiting approval", (order) => order.state === "AWAITING_APPROVAL" || order.isApprovalLapsed],
  ["in progress", (order) => order.state === "IN_PROGRESS"],
  ["stopped", isStoppedOrder],
  ["mine", isOwnOrder],
  ["ended", (order) => !isActiveOrder(order)],
]);

const FILTERS = [
  { name: "show", label: "Show", options: Object.fromEntries([...SELECTIONS.keys()].map((name) => [name, name])) },
  { name: "text", label: "Title, user or id" },
];

function describeState(order) {
  if (order.isApprovalLapsed) {
    return createBadge("AWAITING_APPROVAL");
  }
  return order.state === "READY" && order.waitsFor.length > 0
    ? [createBadge("WAITING"), ` for ${formatCount(order.waitsFor.length, "order")}`]
    : createBadge(isStoppedOrder(order) ? "STOPPED" : order.state);
}

const COLUMNS = {
  Title: ({ id, title }) => createElement("p", {}, createPageLink(title, "orders", { id })),
  State: describeState,
  "Steps done in sequence": (order) => createProgress(order.completedStepCount, order.stepCount),
  Author: (order) => order.author,
  Operator: (order) => order.operator,
  Written: (order) => createElement("time", {}, formatTime(order.createdAtWallTimeMs)),
};

/** A cancellation also ends the orders that wait for it, so those need no request. */
function confirmCancellation(orders) {
  const ids = new Set(orders.map((order) => order.id));
  const pending = orders.filter((order) => !order.waitsFor.some((id) => ids.has(id)));
  const content = [
    createLongList(orders.map((order) => order.title)),
    createElement("p", {}, "The orders that wait for them are cancelled too."),
  ];
  openDialog(`Cancel ${formatCount(orders.length, "order")}`, content, "Cancel orders", async () => {
    for (; pending.length > 0; pending.pop()) {
      const { id, state: expectedState } = pending.at(-1);
      await submitRequest("DELETE", encodePath`/v1/orders/${id}`, createPrecondition({ expectedState }));
    }
  });
}

function createListPage(parameters) {
  let orders = [];
  let lapsedIds = new Set();
  const actions = createElement("div");
  const listMatching = () =>
    orders
      .map((order) => (lapsedIds.has(order.id) && isActiveOrder(order) ? { ...order, isApprovalLapsed: true } : order))
      .filter(SELECTIONS.get(parameters.get("show")) ?? isActiveOrder)
      .filter((order) => matchesText(parameters, order.title, order.author, order.operator, order.id));
  const listUnstarted = () => listMatching().filter((order) => isOwnOrder(order) && !order.operator);
  const listRows = () =>
    parameters.get("show") === "ended"
      ? listMatching().sort((first, second) => second.createdAtWallTimeMs - first.createdAtWallTimeMs)
      : listMatching();
  const table = createLiveTable("Switching orders", COLUMNS, listRows, { actions });

  function renderOrders(newOrders = orders) {
    orders = newOrders;
    updateChildren(
      actions,
      listUnstarted().length > 1 &&
        createButton("Cancel my unstarted orders…", () => confirmCancellation(listUnstarted())),
    );
    table.reloadRows();
  }

  // No event reports that an approver has lost authority.
  const approvalPoller = createPoller(async () => {
    const awaiting = await getResource("/v1/orders?awaiting=APPROVAL");
    lapsedIds = new Set(awaiting.filter((order) => order.state !== "AWAITING_APPROVAL").map((order) => order.id));
    renderOrders();
  }, APPROVAL_POLL_INTERVAL_MS);
  const list = followList("/v1/orders", "order", renderOrders);

  return {
    element: createElement(
      "div",
      { class: "page" },
      createElement(
        "div",
        { class: "actions tabs" },
        createUploadButtons(),
        createPageLink("or start from a plan", "plans"),
      ),
      createFilters(FILTERS, parameters, renderOrders),
      table.element,
    ),
    query: list.query,
    onEvent(type, data) {
      list.onEvent(type, data);
      if (type === "order" && lapsedIds.has(data.resource.id)) {
        approvalPoller.invalidate();
      }
      approvalPoller.poll();
    },
  };
}

export function createOrdersPage({ parameters }) {
  if (parameters.has("id")) {
    return createOrderPage(parameters.get("id"));
  }
  return parameters.has("schedule") ? createSchedulePage(parameters) : createListPage(parameters);
}
