// The life of one command: preview, decision, override, dispatch and result. The permit and the override are the
// service's, so a new flow for the same command continues with them.

import { encodePath, getResource, getUser, isOutcomeUnknown, postQuery, submitRequest } from "./api.js";
import { registerCommand } from "./notice-store.js";

const POLL_INTERVAL_MS = 1000;
const REMEDY_OPTIONS = { timeoutMs: 30_000, followsStream: true };
const REMEDY_LIFETIME_MS = 10_000;

/** Only a dispatch is refused with these codes, so a preview says nothing about them. */
const DISPATCH_CODE = /^(UNDELIVERABLE|SECTION_CHANGED|PERMIT_.*)$/;

/** Identifies the cause of `reason`. Its message is unsuitable, because it contains ages. */
function formatCauseKey({ code, mode, conflict, unknownDevices, references = [] }) {
  const ids = [...unknownDevices.map(({ device }) => device), ...references.map(({ id }) => id)];
  return JSON.stringify([code, mode, conflict?.permitId, ids.sort()]);
}

/** Returns the notice for a command whose outcome was unknown. `decision` is null if it was never decided. */
function describeLateOutcome(decision) {
  if (!decision) {
    return { state: "EXPIRED", detail: "It was not decided in time, and will never be executed." };
  }
  return decision.outcome === "REFUSED"
    ? { state: "REFUSED", detail: decision.reasons[0].message }
    : { state: decision.outcome, detail: "It was accepted, but the reply was lost. Check the device." };
}

/** Returns whether one of `reasons` is a conflict with a DISPATCHED or COMPLETED command, whose drive may still move. */
export async function hasDriveConflict(reasons) {
  const permits = await Promise.all(
    reasons
      .filter(({ conflict }) => conflict)
      .map(({ conflict }) => getResource(encodePath`/v1/permits/${conflict.permitId}`)),
  );
  return permits.some(({ state }) => ["DISPATCHED", "COMPLETED"].includes(state));
}

export function isOutstanding(permit) {
  return ["ISSUED", "DISPATCHED", "IN_DOUBT"].includes(permit?.state);
}

export function isOpenOverride(override) {
  return ["REQUESTED", "APPROVED"].includes(override?.state);
}

/** Returns whether the user holds `permit`, an opening of a load-breaking device that is in doubt and may be sent again. */
export async function isRepeatableOpening(permit) {
  return (
    permit.state === "IN_DOUBT" &&
    permit.action === "OPEN" &&
    permit.holder === getUser().name &&
    (await getResource(encodePath`/v1/points/${permit.device}`)).loadBreaking
  );
}

export class CommandFlow {
  /** Once the command has ended, it is null or later than that end. */
  preview = null;
  previewError = null;
  decision = null;
  permit = null;
  /** Whether `permit` is an opening in doubt that may be sent again. */
  isRepeatable = false;
  override = null;
  remedy = null;
  /** Whether a command awaits its reply. A preview could then be refused because that command has succeeded. */
  isSending = false;
  #isRefreshing = false;
  #pollTimeMs = -Infinity;
  /** When the remedy is loaded again. It is infinite while none is requested, and during a request. */
  #remedyDueTimeMs = Infinity;
  /** Counts the user's requests, so that a poll that began before one cannot undo its result. */
  #requestCount = 0;

  /**
   * `command` has `device`, `action` and `synchronize`, and optionally `station`, `orderId` and `isLoadBreaking`.
   * `onChange` is called after any field may have changed. A refusal becomes a notice unless `isVisible()` holds.
   */
  constructor(command, onChange, isVisible = () => true) {
    this.isVisible = isVisible;
    this.command = command;
    this.onChange = onChange;
  }

  /** With `dispatch`, the permit is used in the same request. */
  async requestPermit(dispatch = false) {
    const overrideId = this.override?.state === "APPROVED" ? this.override.id : null;
    const request = { ...this.#getOperation(), orderId: this.command.orderId, overrideId, dispatch };
    // An earlier request with a lost reply is replaced by a new one only if it has sent nothing to the field.
    const isObsolete = async ({ permitId }) =>
      !permitId || (!dispatch && !isOutstanding(await getResource(encodePath`/v1/permits/${permitId}`)));
    await this.#submitForDecision("/v1/commands", request, isObsolete);
  }

  async dispatchPermit() {
    await this.#submitForDecision(encodePath`/v1/permits/${this.permit.id}/dispatch`);
  }

  async cancelPermit() {
    this.applyReply({ permit: await submitRequest("DELETE", encodePath`/v1/permits/${this.permit.id}`) });
  }

  async loadRemedy() {
    this.#remedyDueTimeMs = Infinity;
    await this.#pollFields(async () => ({
      remedy: await postQuery("/v1/remedies", this.#getOperation(), REMEDY_OPTIONS),
    }));
    this.#remedyDueTimeMs = performance.now() + REMEDY_LIFETIME_MS;
    this.onChange();
  }

  /** Returns whether the drive of a DISPATCHED or COMPLETED command may still be moving, and refuses this command meanwhile. */
  async isBlockedByMovingDrive() {
    const { reasons } = await postQuery("/v1/what-if", this.#getOperation());
    return hasDriveConflict(reasons);
  }

  /** Returns whether a cause of the refusal in `decision` has ended since. */
  isRefusalOutdated() {
    const causeKeys = this.preview?.reasons.map(formatCauseKey);
    const hasEnded = (reason) => !DISPATCH_CODE.test(reason.code) && !causeKeys.includes(formatCauseKey(reason));
    return Boolean(causeKeys && this.decision?.reasons.some(hasEnded));
  }

  /** Sets `fields` to the result of a request of the user. */
  applyReply(fields) {
    this.#requestCount++;
    this.#assignFields(fields);
    this.onChange();
  }

  /** Polls whatever can still change. A failed poll is repeated at a later heartbeat. */
  async refreshState() {
    if (this.#isRefreshing) {
      return;
    }
    const isDue = performance.now() - this.#pollTimeMs >= POLL_INTERVAL_MS;
    this.#pollTimeMs = isDue ? performance.now() : this.#pollTimeMs;
    const loaders = [
      isDue && !this.isSending && !isOutstanding(this.permit) && this.#loadPreview,
      isDue && !isOutstanding(this.permit) && this.#findOwnPermit,
      isOutstanding(this.permit) && this.#loadPermit,
      (isOpenOverride(this.override) || (isDue && !this.permit)) && this.#loadOverride,
    ];
    this.#isRefreshing = true;
    await Promise.allSettled(loaders.filter(Boolean).map((loader) => this.#pollFields(loader)));
    this.#isRefreshing = false;
    if (this.preview?.outcome === "REFUSED" && !this.permit && performance.now() >= this.#remedyDueTimeMs) {
      this.#reloadRemedy();
    }
    this.onChange();
  }

  #getOperation() {
    const { device, action, synchronize = false } = this.command;
    return { device, action, synchronize };
  }

  #matchesCommand(resource) {
    return Object.entries(this.#getOperation()).every(([field, value]) => resource[field] === value);
  }

  async #submitForDecision(path, request, isObsolete) {
    const reportResult = registerCommand(this.command);
    const reportRefusal = (detail) => reportResult(this.isVisible() ? null : { state: "REFUSED", detail });
    this.applyReply({ isSending: true });
    const decision = await submitRequest("POST", path, request, isObsolete).catch((error) => {
      this.applyReply({ isSending: false });
      if (isOutcomeUnknown(error)) {
        reportResult({ state: "UNKNOWN" });
        error.settleOutcome?.().then((settled) => settled && reportResult(describeLateOutcome(settled.reply)));
      } else {
        reportRefusal(error.message);
      }
      throw error;
    });
    this.applyReply({ decision, permit: decision.permit, isRepeatable: false, isSending: false, remedy: null });
    if (decision.outcome === "REFUSED") {
      reportRefusal(decision.reasons[0].message);
      this.#reloadRemedy();
    } else {
      reportResult(
        decision.replayed && !this.isVisible()
          ? { state: "NOT_REPEATED", detail: "An earlier attempt was accepted." }
          : null,
      );
    }
  }

  async #pollFields(loader) {
    const requestCount = this.#requestCount;
    const fields = await loader.call(this);
    if (requestCount === this.#requestCount) {
      this.#assignFields(fields);
    }
  }

  #assignFields(fields) {
    const { decision, permit } = this;
    Object.assign(this, fields);
    if (!isOutstanding(this.permit) && (this.decision !== decision || isOutstanding(permit))) {
      this.preview = null;
    }
  }

  /** After a failure, the view offers to load the remedy again. */
  #reloadRemedy() {
    this.loadRemedy().catch(() => {
      this.remedy = null;
    });
  }

  async #loadPreview() {
    try {
      const preview = await postQuery("/v1/what-if", this.#getOperation());
      const formatCauses = (verdict) => verdict?.reasons.map(formatCauseKey).join();
      if (this.remedy && formatCauses(preview) !== formatCauses(this.preview ?? this.decision)) {
        this.#remedyDueTimeMs = 0;
        return { preview, remedy: null };
      }
      return { preview };
    } catch (error) {
      return { preview: null, previewError: error.message };
    }
  }

  async #findOwnPermit() {
    const permits = await getResource(encodePath`/v1/permits?device=${this.command.device}`);
    const permit = permits.findLast((other) => other.holder === getUser().name && this.#matchesCommand(other));
    if (permit?.state === "IN_DOUBT" && this.decision) {
      // The refusal of its repetition stays in view, because it may need an override.
      return {};
    }
    return permit && { permit, decision: await getResource(encodePath`/v1/decisions/${permit.decisionId}`) };
  }

  async #loadPermit() {
    const permit = await getResource(encodePath`/v1/permits/${this.permit.id}`);
    return { permit, isRepeatable: await isRepeatableOpening(permit) };
  }

  async #loadOverride() {
    const overrides = (await getResource(encodePath`/v1/overrides?device=${this.command.device}`)).filter(
      (other) => [other.requestedBy, other.refusedUser].includes(getUser().name) && this.#matchesCommand(other),
    );
    const override = overrides.findLast((other) => other.state === "APPROVED") ?? overrides.at(-1);
    if (!override && isOpenOverride(this.override)) {
      return { override: await getResource(encodePath`/v1/overrides/${this.override.id}`) };
    }
    return override && { override };
  }
}
