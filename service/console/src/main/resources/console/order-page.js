// One switching order: its steps and their progress, beside the controls of the next step.

import { createActions } from "./authority.js";
import { createCommandView } from "./command-view.js";
import { createConfirmedButton } from "./dialog.js";
import {
  createBadge,
  createButton,
  createElement,
  createLongList,
  formatTime,
  setChildren,
  updateChildren,
} from "./dom.js";
import { createLiveTable } from "./live-table.js";
import { createApprovalActions, createOrderTools, createResumeAction, createStartAction } from "./order-actions.js";
import { isActiveOrder, isStoppedOrder, OrderRun } from "./order-run.js";
import { createNote, createPageLink, createProgress } from "./page-parts.js";
import { createPlanNotes } from "./schedule-view.js";
import { createAuthorityWarning, createConclusion, createVerdict, formatAction, STEP_COLUMNS } from "./step-report.js";

function describeCompletion({ wallTimeMs, moved, user, outOfTurn }) {
  const cause = moved ? (user ?? "moved without a command") : "already in position";
  return `${formatTime(wallTimeMs)}, ${cause}${outOfTurn ? ", out of turn" : ""}`;
}

function createInterruption({ interruption }) {
  if (!interruption) {
    return null;
  }
  const { wallTimeMs, message, resolvedBy } = interruption;
  return createElement(
    "p",
    { class: "interruption" },
    !resolvedBy && [createBadge("INTERRUPTED"), " "],
    `${formatTime(wallTimeMs)}: ${message}`,
    resolvedBy && ` Resolved by ${resolvedBy}.`,
  );
}

/** Returns the table for paper, which has all steps and leaves space to sign each remaining one. */
function createPrintedTable(rows) {
  const columns = {
    ...STEP_COLUMNS,
    "Done at, by": (row) => [
      row.completion ? describeCompletion(row.completion) : row.result?.outcome === "REFUSED" && createVerdict(row),
      createInterruption(row),
    ],
  };
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(tag, {}, cell)),
    );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", Object.keys(columns))),
    createElement(
      "tbody",
      {},
      rows.map((row) =>
        createRow(
          "td",
          Object.values(columns).map((getCell) => getCell(row)),
        ),
      ),
    ),
  );
}

function createHeading(order) {
  const facts = [
    `Order ${order.id}`,
    `written by ${order.author}, ${formatTime(order.createdAtWallTimeMs)}`,
    order.reverses && `reverses the approved order ${order.reverses}`,
    order.approver && `approved by ${order.approver}`,
    order.operator && `run by ${order.operator}`,
    order.handedOverBy && `handed over by ${order.handedOverBy}`,
    order.cancelledBy && `cancelled by ${order.cancelledBy}`,
  ];
  return [
    createElement(
      "div",
      { class: "heading" },
      createElement("h1", {}, order.title),
      createBadge(isStoppedOrder(order) ? "STOPPED" : order.state),
      createProgress(
        Math.max(order.completedStepCount, order.steps.filter((step) => step.completion).length),
        order.stepCount,
      ),
    ),
    createElement("p", { class: "muted" }, facts.filter(Boolean).join(" · ")),
    order.stopReason && createElement("p", { class: "reason stop-reason" }, order.stopReason),
    isActiveOrder(order) &&
      order.waitsFor.length > 0 &&
      createNote(
        "It waits for these orders, whose effects the check does not include yet:",
        createLongList(order.waitsFor.map((id) => createPageLink(id, "orders", { id }))),
      ),
  ];
}

function createRunControls(run) {
  if (run.isAutomatic) {
    return createActions(
      null,
      createButton("Stop after this step", () => run.stopRunning(), "primary"),
    );
  }
  const explanation = createElement(
    "p",
    {},
    "Each step is dispatched without confirmation, after a check of all remaining steps. ",
    "The run stops at a refusal, a failure or an override, and when you leave this page.",
  );
  return [
    createActions(
      run.isStepUnderWay() && !run.error ? "A step is under way." : run.findStartObstacle(),
      createConfirmedButton("Run all steps", run.order.title, () => run.runAllSteps(), [explanation]),
    ),
    run.stopReason && createNote(`The run has stopped. ${run.stopReason}`),
  ];
}

function createPanel(run) {
  const { order, check, flow } = run;
  if (!isActiveOrder(order)) {
    return createElement("p", {}, order.state === "COMPLETED" ? "All steps are completed." : "The order is cancelled.");
  }
  if (order.state === "AWAITING_APPROVAL" || check?.approvalDefect) {
    return [
      createElement("h2", {}, "Awaiting approval"),
      check?.approvalDefect && createNote(check.approvalDefect),
      check && createApprovalActions(run),
    ];
  }
  if (order.state === "READY") {
    return [
      createElement("h2", {}, "Not started"),
      check && createStartAction(run),
      createElement(
        "p",
        { class: "muted" },
        "Whoever starts the order becomes its operator. The start moves no switch.",
      ),
    ];
  }
  if (isStoppedOrder(order)) {
    return [
      createElement("h2", {}, "Stopped"),
      createElement(
        "p",
        {},
        "The order continues once the switch is released, or returned by a command outside the order. ",
        "Resume it to continue without that: no completed step is repeated.",
      ),
      createResumeAction(run),
    ];
  }
  if (!flow) {
    return createElement("p", {}, `${order.operator} runs this order.`);
  }
  const obstacle = check?.report.executable ? null : run.findAutomaticObstacle();
  return [
    createElement("h2", {}, `Step ${run.stepNumber}: ${formatAction(flow.command)} ${flow.command.device}`),
    createCommandView(flow, run.isAutomatic ? "All steps are being run." : obstacle),
  ];
}

export function createOrderPage(orderId) {
  const run = new OrderRun(orderId, renderOrder);
  let shownFlow = null;
  const tools = createElement("div", { class: "toolbar" });
  const heading = createElement("div");
  const verdict = createElement("div", { class: "screen-only" });
  const runControls = createElement("div", { class: "step-panel" });
  const panel = createElement("div", { class: "step-panel" });
  const printedSteps = createElement("div", { class: "print-only" });
  const createStatus = (row) => [
    row.completion
      ? [createBadge("COMPLETED"), createElement("p", { class: "muted" }, describeCompletion(row.completion))]
      : !run.isOutdated && createVerdict(row),
    createInterruption(row),
  ];
  const table = createLiveTable("Steps", { ...STEP_COLUMNS, Status: createStatus }, () => run.listRows(), {
    isCurrentRow: (row) => row.number === run.stepNumber,
  });
  table.element.classList.add("screen-only");

  function renderOrder() {
    const { check } = run;
    updateChildren(
      verdict,
      run.error && createElement("p", { class: "reason", role: "alert" }, run.error),
      run.isOutdated &&
        createElement(
          "p",
          { class: "reason", role: "alert" },
          "The check of this order is overdue. Its state and steps may be outdated.",
        ),
      run.failedPermit &&
        createElement(
          "p",
          { class: "reason failed-step" },
          `The last attempt of step ${run.failedPermit.orderStep.number}: `,
          createBadge(run.failedPermit.state),
          ` ${run.failedPermit.detail}`,
        ),
      check &&
        !run.isOutdated && [
          !isStoppedOrder(check.order) && createConclusion(check.report),
          check.permit &&
            createElement(
              "p",
              { class: "under-way" },
              check.permit.state === "COMPLETED"
                ? `The drive of step ${check.permit.orderStep.number} may still be moving. Steps that depend on it must wait.`
                : [`Step ${check.permit.orderStep.number} is under way: `, createBadge(check.permit.state)],
            ),
          createAuthorityWarning(check.unauthorizedSteps),
          createPlanNotes("Side effects", check.sideEffects ?? []),
        ],
    );
    if (!run.order) {
      return;
    }
    if (shownFlow !== run.flow) {
      // The buttons of two steps have the same markup, and their listeners must not be kept.
      shownFlow = run.flow;
      setChildren(panel);
    }
    updateChildren(
      tools,
      createOrderTools(run, () => print()),
    );
    updateChildren(heading, createHeading(run.order));
    updateChildren(runControls, run.flow && createRunControls(run));
    updateChildren(panel, createPanel(run));
    table.reloadRows();
  }

  const preparePrint = () => setChildren(printedSteps, run.order && createPrintedTable(run.listRows()));
  addEventListener("beforeprint", preparePrint);
  return {
    element: createElement(
      "div",
      { class: "split-page order" },
      tools,
      createElement("div", { class: "page" }, heading, verdict, table.element, printedSteps),
      createElement("aside", {}, runControls, panel),
    ),
    query: { types: "order" },
    onEvent(type, data) {
      if (type === "heartbeat") {
        run.refreshState();
      } else if (data.resource?.id === orderId) {
        run.invalidateCheck();
      }
    },
    onStale: () => run.stopRunning("The console had no current data."),
    onClose() {
      run.isPageOpen = false;
      run.stopRunning();
      removeEventListener("beforeprint", preparePrint);
    },
  };
}
