// The life of one command: preview, decision, override, dispatch and result. It outlives page changes.

import { encodePath, getResource, postQuery, submitRequest } from "./api.js";

const OUTSTANDING_STATES = ["ISSUED", "DISPATCHED", "IN_DOUBT"];
const PREVIEW_INTERVAL_MS = 1000;

export class CommandFlow {
  preview = null;
  previewError = null;
  decision = null;
  permit = null;
  override = null;
  #isRefreshing = false;
  #previewTimeMs = -Infinity;

  /** `command` has `device`, `action` and `synchronize`. `onChange` is called after any field may have changed. */
  constructor(command, onChange) {
    this.command = command;
    this.onChange = onChange;
  }

  async requestPermit() {
    const overrideId = this.override?.state === "APPROVED" ? this.override.id : null;
    this.#setDecision(await submitRequest("POST", "/v1/commands", { ...this.command, overrideId }));
  }

  async dispatchPermit() {
    this.#setDecision(await submitRequest("POST", encodePath`/v1/permits/${this.permit.id}/dispatch`));
  }

  async cancelPermit() {
    this.permit = await submitRequest("DELETE", encodePath`/v1/permits/${this.permit.id}`);
    this.onChange();
  }

  async requestOverride(justification) {
    this.override = await submitRequest("POST", "/v1/overrides", {
      decisionId: this.decision.decisionId,
      justification,
    });
    this.onChange();
  }

  isOverridable() {
    return (
      this.decision?.outcome === "REFUSED" &&
      this.decision.reasons.every((reason) => reason.mode === "OVERRIDABLE" && !reason.dependsOnUnknown)
    );
  }

  /** Polls whatever can still change. A failed poll is repeated at the next heartbeat. */
  async refreshState() {
    if (this.#isRefreshing) {
      return;
    }
    this.#isRefreshing = true;
    await Promise.allSettled([this.#refreshPreview(), this.#refreshPermit(), this.#refreshOverride()]);
    this.#isRefreshing = false;
    this.onChange();
  }

  async #refreshPreview() {
    if (this.decision || performance.now() - this.#previewTimeMs < PREVIEW_INTERVAL_MS) {
      return;
    }
    this.#previewTimeMs = performance.now();
    try {
      this.preview = await postQuery("/v1/what-if", this.command);
    } catch (error) {
      this.preview = null;
      this.previewError = error.message;
    }
  }

  async #refreshPermit() {
    const polled = this.permit;
    if (OUTSTANDING_STATES.includes(polled?.state)) {
      const current = await getResource(encodePath`/v1/permits/${polled.id}`);
      this.permit = this.permit === polled ? current : this.permit;
    }
  }

  async #refreshOverride() {
    const polled = this.override;
    if (polled) {
      const current = (await getResource("/v1/overrides")).find((override) => override.id === polled.id) ?? null;
      this.override = this.override === polled ? current : this.override;
    }
  }

  #setDecision(decision) {
    this.decision = decision;
    this.permit = decision.permit;
    this.onChange();
  }
}
