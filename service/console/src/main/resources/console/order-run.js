// Follows one switching order: its progress, the check of its remaining steps, and the command of its next step.

import { encodePath, getResource, getUser } from "./api.js";
import { CommandFlow, hasDriveConflict, isOutstanding } from "./command-flow.js";
import { findElement } from "./element-names.js";
import { createPoller } from "./live-data.js";
import { STUDY_OPTIONS } from "./step-report.js";
import { isStateCurrent } from "./stream.js";

const CHECK_INTERVAL_MS = 1500;
const MAX_CHECK_DELAY_MS = 3000;

/** Exceeds the operating time of a motor drive and two polls. */
const MAX_DRIVE_WAIT_MS = 40_000;

export function isActiveOrder(order) {
  return !["COMPLETED", "CANCELLED"].includes(order.state);
}

export function isStoppedOrder(order) {
  return order.state === "IN_PROGRESS" && Boolean(order.stopReason);
}

export class OrderRun {
  order = null;
  /** Null if the order has ended, or if `error` says why it cannot be checked. */
  check = null;
  error = null;
  /** The command of step `stepNumber`, while the user is the order's operator. */
  flow = null;
  stepNumber = null;
  /** Whether steps are dispatched without confirmation. */
  isAutomatic = false;
  stopReason = null;
  /** The permit of the last dispatch of step `stepNumber`, if it has ended without completing. */
  failedPermit = null;
  /** Whether `order` and `check` have awaited their update for more than `MAX_CHECK_DELAY_MS`. */
  isOutdated = false;
  /** Whether `check` refuses a step beside a moving drive, for which a run waits. */
  isBlockedByDrive = false;
  isPageOpen = true;
  #loadStartTimeMs = Infinity;
  #driveWaitEndTimeMs = null;
  #stationByDevice = new Map();
  #poller = createPoller(() => this.#reloadOrder(), CHECK_INTERVAL_MS);

  constructor(orderId, onChange) {
    this.path = encodePath`/v1/orders/${orderId}`;
    this.onChange = onChange;
  }

  invalidateCheck() {
    this.#poller.invalidate();
  }

  refreshState() {
    this.flow?.refreshState();
    this.#poller.poll();
    if (!this.isOutdated && this.order && performance.now() - this.#loadStartTimeMs > MAX_CHECK_DELAY_MS) {
      this.isOutdated = true;
      this.onChange();
    }
  }

  /** Returns each step with its number, its station if known, and its `result` in the check. */
  listRows() {
    const results = new Map(this.check?.report.steps.map((result) => [result.number, result]));
    return this.order.steps.map((step, index) => ({
      ...step,
      number: index + 1,
      station: this.#stationByDevice.get(step.device),
      result: results.get(index + 1),
    }));
  }

  /** Returns whether the next step has its permit, or has completed since the last check. */
  isStepUnderWay() {
    const permit = this.flow?.permit;
    return isOutstanding(permit) || permit?.state === "COMPLETED";
  }

  /** Returns why the service accepts no step of the order, or null. */
  findServiceObstacle() {
    return isStoppedOrder(this.order) ? "The order has stopped." : (this.check?.approvalDefect ?? null);
  }

  /** Returns why the next step cannot be dispatched without the operator's attention, or null. */
  findAutomaticObstacle() {
    if (!this.check) {
      return this.error ?? "The order has ended.";
    }
    if (this.findServiceObstacle()) {
      return this.findServiceObstacle();
    }
    const { report, unauthorizedSteps } = this.check;
    if (!report.executable) {
      return `Step ${report.steps.at(-1).number} is unsafe.`;
    }
    if (unauthorizedSteps.includes(this.stepNumber)) {
      return `Step ${this.stepNumber} is outside your area. Hand the order over.`;
    }
    const lacksOverride = report.steps[0]?.needsOverride && this.flow?.override?.state !== "APPROVED";
    return lacksOverride ? `Step ${this.stepNumber} needs an override.` : null;
  }

  /** Returns why a run cannot start, or null. It may start by waiting for a drive. */
  findStartObstacle() {
    return this.isBlockedByDrive ? this.findServiceObstacle() : this.findAutomaticObstacle();
  }

  runAllSteps() {
    if (!isStateCurrent()) {
      throw new Error("The run was not started, because the console has no current data.");
    }
    this.isAutomatic = true;
    this.#driveWaitEndTimeMs = null;
    this.stopReason = null;
    if (this.#hasStepFailed()) {
      this.flow.applyReply({ decision: null, permit: null });
    }
    this.invalidateCheck();
    this.onChange();
  }

  stopRunning(reason = null) {
    if (this.isAutomatic) {
      this.isAutomatic = false;
      this.stopReason = reason;
      this.onChange();
    }
  }

  #hasStepFailed() {
    const { decision, permit } = this.flow ?? {};
    return Boolean(decision) && !isOutstanding(permit) && permit?.state !== "COMPLETED";
  }

  async #reloadOrder() {
    const wasStepCompleted = this.flow?.permit?.state === "COMPLETED";
    if (!this.order || isActiveOrder(this.order)) {
      this.#loadStartTimeMs = performance.now();
      await this.#loadCheck();
      this.#loadStartTimeMs = Infinity;
      this.isOutdated = false;
      this.#selectStep(wasStepCompleted);
      this.onChange();
    }
    if (this.isAutomatic) {
      await this.#continueRunning().catch((error) => this.stopRunning(error.message));
    }
    await this.#loadFailedPermit();
    await this.#lookUpStations();
  }

  /** A failed request is repeated with the next check. */
  async #loadFailedPermit() {
    const permitId = this.order?.steps[this.stepNumber - 1]?.permitId ?? undefined;
    if (permitId !== this.failedPermit?.id) {
      const permit = permitId && (await getResource(encodePath`/v1/permits/${permitId}`).catch(() => null));
      this.failedPermit = permit && !isOutstanding(permit) && permit.state !== "COMPLETED" ? permit : null;
      this.onChange();
    }
  }

  async #loadCheck() {
    try {
      const check = await getResource(`${this.path}/check`, STUDY_OPTIONS);
      this.isBlockedByDrive = !check.report.executable && (await hasDriveConflict(check.report.steps.at(-1).reasons));
      this.check = check;
      this.error = null;
    } catch (error) {
      this.check = null;
      this.isBlockedByDrive = false;
      this.error = error.message;
    }
    // The check of an ended order fails, or lacks the steps.
    const hasSteps = this.check && isActiveOrder(this.check.order);
    this.order = hasSteps ? this.check.order : await getResource(this.path).catch(() => this.order);
    if (this.order && !isActiveOrder(this.order)) {
      Object.assign(this, { check: null, error: null, isAutomatic: false, stopReason: null });
    }
    for (const { step, station } of this.check?.report.steps ?? []) {
      this.#stationByDevice.set(step.device, station);
    }
  }

  /** A check that began before the step's permit completed may predate the step, and therefore does not end it. */
  #selectStep(wasStepCompleted) {
    const isOperator = this.order?.state === "IN_PROGRESS" && this.order.operator === getUser().name;
    if (isOperator && this.isStepUnderWay() && !wasStepCompleted) {
      return;
    }
    const next = this.check?.report.steps[0];
    if (!isOperator || !next) {
      this.flow = null;
    } else if (!this.flow || wasStepCompleted || next.number !== this.stepNumber) {
      this.flow = this.#createFlow(next);
    }
    if (
      next &&
      this.stepNumber &&
      next.number !== this.stepNumber &&
      this.stopReason?.startsWith(`Step ${this.stepNumber} `)
    ) {
      this.stopReason = null;
    }
    this.stepNumber = next?.number;
  }

  #createFlow({ step, station }) {
    let permitState;
    const flow = new CommandFlow(
      { ...step, station, orderId: this.order.id },
      () => {
        if (flow.permit?.state !== permitState) {
          permitState = flow.permit?.state;
          this.invalidateCheck();
        }
        this.onChange();
      },
      () => this.isPageOpen && this.flow === flow && !this.findServiceObstacle(),
    );
    return flow;
  }

  async #continueRunning() {
    const { flow } = this;
    if (this.order.operator !== getUser().name) {
      this.stopRunning(`The order has passed to ${this.order.operator}.`);
    } else if (this.findServiceObstacle()) {
      this.stopRunning(this.findServiceObstacle());
    } else if (this.#hasStepFailed() || ["ISSUED", "IN_DOUBT"].includes(flow?.permit?.state)) {
      this.stopRunning(`Step ${this.stepNumber} has not completed.`);
    } else if (this.error || (!flow?.permit && this.findAutomaticObstacle())) {
      if (!(this.isBlockedByDrive && this.#mayWaitForDrive())) {
        this.stopRunning(this.findAutomaticObstacle());
      }
    } else if (flow && !flow.decision) {
      await this.#dispatchStep(flow);
    }
  }

  #mayWaitForDrive() {
    this.#driveWaitEndTimeMs ??= performance.now() + MAX_DRIVE_WAIT_MS;
    return performance.now() < this.#driveWaitEndTimeMs;
  }

  /** Leaves the step to a later check while the drive of an earlier one blocks it. */
  async #dispatchStep(flow) {
    const mustWait = this.check.permit && this.#mayWaitForDrive() && (await flow.isBlockedByMovingDrive());
    // The run may have been stopped during that request.
    if (!mustWait && this.isAutomatic) {
      this.#driveWaitEndTimeMs = null;
      await flow.requestPermit(true);
    }
  }

  /** The check names only the stations of the steps that it reaches. */
  async #lookUpStations() {
    const devices = [...new Set(this.order?.steps.map((step) => step.device))].filter(
      (device) => !this.#stationByDevice.has(device),
    );
    const lookUpStation = async (device) =>
      this.#stationByDevice.set(device, (await findElement("SWITCH", device))?.station);
    await Promise.all(devices.map(lookUpStation));
    if (devices.length > 0) {
      this.onChange();
    }
  }
}
