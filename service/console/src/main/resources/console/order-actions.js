// The requests that change a switching order, each offered only where the service would accept it.

import { downloadFile, getResource, getUser, submitRequest } from "./api.js";
import { createActions, findOperatorObstacle, hasAuthority } from "./authority.js";
import { createConfirmedButton, JUSTIFICATION_FIELD, openDialog } from "./dialog.js";
import { createButton, createElement, createLongList } from "./dom.js";
import { isActiveOrder } from "./order-run.js";
import { formatCount } from "./page-parts.js";
import { openReversalPlan } from "./plan-links.js";
import { createAuthorityWarning, formatStepNumbers, listUnauthorizedRows } from "./step-report.js";
import { getFormatLevel } from "./stream.js";

const REASON_FIELD = { name: "reason", label: "Reason", required: true, maxlength: 500 };
const PRECONDITION_FORMAT_LEVEL = 4;

/** Returns the `fields` that bind a request to the displayed state, or none during an upgrade, when they are rejected. */
export function createPrecondition(fields) {
  return getFormatLevel() < PRECONDITION_FORMAT_LEVEL ? {} : fields;
}

async function submitOrderRequest(run, method, suffix, body) {
  try {
    await submitRequest(method, run.path + suffix, body);
  } finally {
    run.invalidateCheck();
  }
}

function findApprovalObstacle({ order, check }) {
  if (order.author === getUser().name) {
    return "You wrote this order. A second operator must approve it.";
  }
  return check.unauthorizedSteps.length > 0 ? "The approver needs authority for every step." : null;
}

function findStartObstacle({ order, check, stepNumber }) {
  if (order.waitsFor.length > 0) {
    return `It waits for ${formatCount(order.waitsFor.length, "order")}.`;
  }
  if (check.unauthorizedSteps.includes(stepNumber)) {
    return `Step ${stepNumber} is outside your area.`;
  }
  return check.report.executable ? null : `Step ${check.report.steps.at(-1).number} is unsafe.`;
}

function findControlObstacle(run) {
  const user = getUser();
  const owner = run.order.operator ?? run.order.author;
  const isSupervisor =
    user.roles.includes("SUPERVISOR") && run.listRows().some((row) => hasAuthority(user, row.station));
  return (
    findOperatorObstacle() ??
    (owner === user.name || isSupervisor ? null : `Only ${owner} or a supervisor of its stations can do this.`)
  );
}

function createStartButton(run) {
  const startOrder = (partialAuthority) => submitOrderRequest(run, "POST", "/start", { partialAuthority });
  const { unauthorizedSteps } = run.check;
  return unauthorizedSteps.length === 0
    ? createButton("Start", () => startOrder(false), "primary")
    : createConfirmedButton("Start", run.order.title, () => startOrder(true), [
        createAuthorityWarning(unauthorizedSteps),
      ]);
}

async function openHandoverDialog(run) {
  const rows = run.listRows().slice((run.stepNumber ?? run.order.completedStepCount + 1) - 1);
  const listMissingSteps = (user) => listUnauthorizedRows(rows, user).map((row) => row.number);
  const users = (await getResource("/v1/users")).filter(
    (user) => user.name !== run.order.operator && hasAuthority(user, rows[0].station),
  );
  if (users.length === 0) {
    throw new Error(`No other operator has authority for step ${rows[0].number}.`);
  }
  const describeUser = (user) =>
    listMissingSteps(user).length > 0
      ? `${user.name} (no authority for ${formatStepNumbers(listMissingSteps(user))})`
      : user.name;
  const options = Object.fromEntries([
    ["", "Select an operator"],
    ...users.map((user) => [user.name, describeUser(user)]),
  ]);
  const field = { name: "operator", label: "New operator", required: true, options };
  openDialog(`Hand over: ${run.order.title}`, [field], "Hand over", ({ operator }) => {
    const partialAuthority = listMissingSteps(users.find((user) => user.name === operator)).length > 0;
    return submitOrderRequest(run, "POST", "/handover", { operator, partialAuthority });
  });
}

export function createStartAction(run) {
  return createActions(findOperatorObstacle() ?? findStartObstacle(run), createStartButton(run));
}

function createCancelButton(run, label, fields) {
  return createButton(`${label}…`, () => {
    const { title, state: expectedState } = run.order;
    openDialog(`${label}: ${title}`, fields, label, ({ reason }) =>
      submitOrderRequest(run, "DELETE", "", { reason, ...createPrecondition({ expectedState }) }),
    );
  });
}

/** After a rejection, the dialog shows the current causes, which the next confirmation resolves. */
function openResumeDialog(run) {
  const causes = createElement("div");
  let expectedInterruptions = [];
  function showCauses({ steps }) {
    const rows = steps
      .map(({ interruption }, index) => ({ ...interruption, step: index + 1 }))
      .filter(({ message, resolvedBy }) => message && !resolvedBy);
    const texts = rows.map(({ step, message }) => `Step ${step}: ${message}`);
    causes.replaceChildren(createLongList(texts, Infinity));
    expectedInterruptions = rows.map(({ step, wallTimeMs }) => ({ step, wallTimeMs }));
  }
  showCauses(run.order);
  openDialog(`Resume: ${run.order.title}`, [causes, JUSTIFICATION_FIELD], "Resume", async ({ justification }) => {
    try {
      const body = { justification, ...createPrecondition({ expectedInterruptions }) };
      await submitOrderRequest(run, "POST", "/resume", body);
    } catch (error) {
      if (error.status === 409) {
        showCauses(await getResource(run.path));
      }
      throw error;
    }
  });
}

export function createApprovalActions(run) {
  return createActions(
    findOperatorObstacle() ?? findApprovalObstacle(run),
    createButton("Approve", () => submitOrderRequest(run, "POST", "/approve"), "primary"),
    createCancelButton(run, "Reject", [REASON_FIELD]),
  );
}

export function createResumeAction(run) {
  return createActions(
    findControlObstacle(run),
    createButton("Resume…", () => openResumeDialog(run)),
  );
}

export function createOrderTools(run, printOrder) {
  const { order } = run;
  const isReversible =
    (isActiveOrder(order) && !order.operator) || order.steps.some((step) => step.completion?.moved ?? step.permitId);
  const cancellationNote = createElement(
    "p",
    {},
    "The orders that wait for it are cancelled too. No switch moves back.",
  );
  return [
    createActions(
      null,
      createButton("Print", printOrder),
      createButton("Export CSV", () => downloadFile(`${run.path}/export`, `order-${order.id}.csv`)),
    ),
    createActions(
      isReversible ? null : "Nothing has moved.",
      createButton("Reverse", () => openReversalPlan(order)),
    ),
    isActiveOrder(order) &&
      createActions(
        findControlObstacle(run),
        order.state === "IN_PROGRESS" && createButton("Hand over…", () => openHandoverDialog(run)),
        createCancelButton(run, "Cancel order", [cancellationNote]),
      ),
  ];
}
