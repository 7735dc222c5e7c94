// The present rule modes, which may differ from those of a logged decision.

import { getResource } from "./api.js";

let settings = null;

/** Returns the configured `modes`, `stations` and `devices`, and the `defaults`. */
export async function loadRuleModes() {
  const [configured, defaults] = await Promise.all([getResource("/v1/rules"), getResource("/v1/rule-defaults")]);
  settings = { ...configured, defaults: defaults.modes };
  return settings;
}

/** Returns undefined until the modes are loaded. */
export function findRuleMode(rule, { station, device }) {
  const scopes = settings && [settings.devices[device], settings.stations[station], settings.modes, settings.defaults];
  return scopes?.map((modes) => modes?.[rule]).find(Boolean);
}
