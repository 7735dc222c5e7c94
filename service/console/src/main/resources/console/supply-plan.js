// A plan that restores supply: its orders, what stays dark, and the releases that would reach more.

import { getResource, postQuery } from "./api.js";
import { createActions, findOperatorObstacle } from "./authority.js";
import { openDialog } from "./dialog.js";
import { createBadge, createButton, createElement, createLongList, formatConstant, setChildren } from "./dom.js";
import { createLoadLinks, resolveElement } from "./element-names.js";
import { createLiveTable } from "./live-table.js";
import { createPrecondition } from "./order-actions.js";
import { isActiveOrder } from "./order-run.js";
import {
  createFigures,
  createNote,
  createPageLink,
  createProgress,
  formatCount,
  formatPower,
  STATION_COLUMN,
  sumField,
} from "./page-parts.js";
import { createRisks } from "./reasons.js";
import { createReleaseTable } from "./releases.js";
import { APPROVAL_FIELD, createPlanNotes, createStudy } from "./schedule-view.js";
import { getStationName } from "./station-names.js";
import { createStepLink, STUDY_OPTIONS } from "./step-report.js";

const PAGE_ROW_COUNT = 10;
const COLLAPSED_ITEM_COUNT = 2;

function createLoads(ids, powerMw) {
  return [
    powerMw > 0 && createElement("strong", {}, formatPower(powerMw)),
    createLongList(createLoadLinks(ids), COLLAPSED_ITEM_COUNT),
  ];
}

const ORDER_COLUMNS = {
  Order: (order) => order.number,
  Purpose: (order) => formatConstant(order.purpose),
  ...STATION_COLUMN,
  Steps: ({ steps }) => createLongList(steps.map(createStepLink), COLLAPSED_ITEM_COUNT),
  "Waits for": (order) => createElement("p", {}, order.waitsFor.join(", ")),
  Restores: (order) => createLoads(order.restoredLoads, order.restoredPowerMw),
  "": (order) => order.overrides.length > 0 && createBadge("NEEDS_OVERRIDE"),
};

const UNSUPPLIED_COLUMNS = {
  Cause: (group) => createBadge(group.cause),
  Explanation: (group) => createElement("p", {}, group.message),
  Loads: (group) => createLoads(group.loads, group.powerMw),
};

function createTable(title, columns, rows, actions) {
  const table = createLiveTable(title, columns, () => rows, { actions, pageRowCount: PAGE_ROW_COUNT });
  table.reloadRows();
  return table.element;
}

/** Each order follows those that it waits for, so an interruption leaves a valid part. A retry continues after it. */
function createStoreButton(orders, knownDuplicates) {
  const requestIdPrefix = crypto.randomUUID();
  const idByNumber = new Map();
  const progress = createElement("p");
  async function storeOrders({ requireApproval }) {
    for (const { number, title, steps, waitsFor } of orders.slice(idByNumber.size)) {
      if (!progress.isConnected) {
        return;
      }
      const duplicates = [...knownDuplicates, ...orders.slice(0, idByNumber.size)].filter(
        (order) => order.title === title,
      );
      const stored = await postQuery("/v1/orders", {
        requestId: `${requestIdPrefix}-${number}`,
        title,
        steps,
        requireApproval: Boolean(requireApproval),
        waitsFor: waitsFor.map((other) => idByNumber.get(other)),
        ...createPrecondition({ maxDuplicateCount: duplicates.length }),
      }).catch((error) => {
        error.message += error.status === 409 ? ". Plan again to see the present state." : "";
        throw error;
      });
      idByNumber.set(number, stored.id);
      setChildren(progress, "Stored ", createProgress(idByNumber.size, orders.length));
    }
    location.hash = "#orders";
  }
  const title = `Store ${formatCount(orders.length, "switching order")}`;
  return createButton(
    "Store as orders…",
    () => openDialog(title, [APPROVAL_FIELD, progress], "Store", storeOrders),
    "primary",
  );
}

function listDuplicates(plannedOrders, storedOrders) {
  const titles = new Set(plannedOrders.map((order) => order.title));
  return storedOrders.filter((order) => isActiveOrder(order) && titles.has(order.title));
}

function createDuplicateWarning(count) {
  return (
    count > 0 &&
    createNote(
      "This plan repeats the titles of ",
      createPageLink(formatCount(count, "active order"), "orders"),
      ". Run or cancel them before you store it.",
    )
  );
}

export function createSupplyStudy(parameters) {
  const { scope, name = "" } = Object.fromEntries(parameters);
  return createStudy(
    `Restore supply to ${scope === "grid" ? "everything" : getStationName(name)}`,
    "Plan again",
    async (refresh) => {
      if (scope !== "grid" && !name.trim()) {
        throw new Error(`Enter the name or id of a ${scope}.`);
      }
      const request = scope === "grid" ? {} : { [scope]: (await resolveElement([scope], name)).id };
      for (const limit of ["maxStepPercent", "maxIslandPercent"].filter((key) => parameters.get(key))) {
        request[limit] = Number(parameters.get(limit));
      }
      const plan = await postQuery("/v1/supply-plans", request, STUDY_OPTIONS);
      const [openSwitches, storedOrders] = await Promise.all([
        getResource("/v1/open-switches"),
        getResource("/v1/orders"),
      ]);
      const duplicates = listDuplicates(plan.orders, storedOrders);
      const { dark = [], unknown = [] } = Object.groupBy(plan.unsupplied, ({ cause }) =>
        cause === "UNKNOWN_READING" ? "unknown" : "dark",
      );
      const darkMw = sumField(dark, "powerMw");
      const candidates = new Set(plan.releaseCandidates);
      const releases = createReleaseTable("Releases that would reach more loads", refresh);
      releases.showList({
        ...openSwitches,
        switches: openSwitches.switches.filter((row) => candidates.has(row.device)),
      });
      return [
        createFigures({
          "Loads restored": plan.restoredLoadCount,
          "Loads not restored": dark.flatMap((group) => group.loads).length,
          "Loads unknown": unknown.flatMap((group) => group.loads).length,
          ...(plan.restoredPowerMw + darkMw > 0 && {
            Restored: formatPower(plan.restoredPowerMw),
            "Not restored": formatPower(darkMw),
          }),
          Orders: plan.orders.length,
          "Can start at once": plan.orders.filter((order) => order.waitsFor.length === 0).length,
          Steps: plan.orders.flatMap((order) => order.steps).length,
        }),
        createElement("p", { class: "muted" }, `${plan.notes[0]} Plan again after its orders have run.`),
        candidates.size > 0 &&
          createNote(
            `Releasing ${formatCount(candidates.size, "device")} would reach more loads. `,
            createButton("Show releases", () => releases.element.scrollIntoView()),
          ),
        createDuplicateWarning(duplicates.length),
        createTable(
          "Orders",
          ORDER_COLUMNS,
          plan.orders,
          plan.orders.length > 0 && createActions(findOperatorObstacle(), createStoreButton(plan.orders, duplicates)),
        ),
        plan.risks?.length > 0 &&
          createElement("section", {}, createElement("h2", {}, "After one further trip"), createRisks(plan)),
        createPlanNotes("Side effects", plan.sideEffects),
        createPlanNotes("Left undone", plan.undone),
        createTable("Loads that stay dark", UNSUPPLIED_COLUMNS, dark),
        unknown.length > 0 && createTable("Loads whose supply is unknown", UNSUPPLIED_COLUMNS, unknown),
        candidates.size > 0 && releases.element,
      ];
    },
  );
}
